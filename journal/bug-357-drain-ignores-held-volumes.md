# Bug 357: a drain ended while a download still read from the server

**Found by** an independent model, testing the operator's tools.

**How it showed.** A client read 60 MiB slowly, and its key was replaced. Both servers of the volume were drained and stopped in turn. The download ended after about 17 MB, in 3 of 3 runs.

**Cause.** A server counted only the volumes that the map lists, and not a collected one that a download holds.

**Fix.** It counts those too, so the drain waits.

**What remained.** Repair did not copy such a volume, so the replacement of both disks still cut a download off, as did the removal of servers that were down during their drain. The map now keeps held volumes: see [bug 67](bug-67-restart-drops-holds.md).

**Test.** `TestServerReportsARemovedVolumeUntilItsDownloadEnds` fails without the fix.

**Cost.** A drain waits for such a download and 10 s more, or for up to 5 minutes if its gateway dies.
