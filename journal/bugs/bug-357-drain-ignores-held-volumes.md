# Bug 357: a drain ended while a download still read from the server

**Found by** an independent model, testing the operator's tools.

**How it showed.** A client read 60 MiB slowly, and its key was replaced. Both servers of the volume were drained and stopped in turn. The download ended after about 17 MB, in 3 of 3 runs.

**Cause.** A server counted only the volumes that the map lists, and not a collected one that a download holds.

**Fix.** It counts those too, so the drain waits.

**What remains.** Repair does not copy such a volume, so the replacement of both disks during one download still cuts it off. That is listed with [bug 67](bug-67-restart-drops-holds.md), which records a failed attempt to keep held volumes in the map.
`TestDownloadOfARemovedVolumeOutlastsTheReplacementOfBothDisks` is expected to fail. A server that is down during its drain counts as drained, as a dead one must, so its removal has the same effect.

**Test.** `TestServerReportsARemovedVolumeUntilItsDownloadEnds` fails without the fix.

**Cost.** A drain waits for such a download and 10 s more, or for up to 5 minutes if its gateway dies.
