# Bug 64: copies onto themselves kept expired neighbors on disk

**Found by** an independent model, testing collection and caches.

**How it showed.** One object in eight was kept alive by copying it onto itself. The volumes held 81 MiB for 11 MiB of objects, and writes got 507.

**Cause.** A cutoff drops a row whole, once it passes the row's newest write time. A copy onto itself raises that time and keeps its pointer, so the row went on counting every expired object as live.

**Fix.** An owner compares a group's rows with its exact count by age. If they exceed it by an eighth, and that much is in volumes whose seal the cutoff has passed, it scans the group and corrects the rows' live bytes.
The correction adds and drops no row, and changes no write time, so a wrong one loses nothing (R22). Ordinary expiry does not meet the second condition, and still needs no scan.

Having the copy write new pieces was rejected, since it is documented to move no bytes.

**Test.** `TestCopiesOntoThemselvesKeepNoExpiredNeighborsOnDisk` in internal/simulation: the store held 31 MB for 4.3 MB of objects before, and must now hold less than 11 MB.

**Cost.** One scan of such a group each time that an eighth of its bytes have expired.
