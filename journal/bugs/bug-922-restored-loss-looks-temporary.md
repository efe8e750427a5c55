# Bug 922: an object that was restored as lost looked temporarily unavailable (fixed)

**Found by** a directed test of `--accept-damage`. No release had it.

**Cause.** Such an object pointed into volume 1, which no restored map lists. To a reader that is a volume which collection has removed, so the owner may have a newer pointer.
Reads therefore got 503 indefinitely, and `tenure fsck --delete-lost` deleted nothing. The restore's test even expected the 503.

**Fix.** The pointer names volume 0, which no cluster ever has, and the check of each piece before a read returns `object.ErrDataLost` for it. A mark in the map was the alternative, but would have had to survive every later restore.

**Tests.** `TestLostObjectIsNeverAbsentAndExpiredOneStaysAbsent` and `TestDamagedBodiesCostOnlyTheirObjects`.
