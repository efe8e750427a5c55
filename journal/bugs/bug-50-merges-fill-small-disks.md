# Bug 50: merges filled small backend disks to the last block

**Found by** an independent model, testing disk faults.

**How it showed.** PUTs filled backend disks of 370 to 400 MiB to their reserve. In about half of the runs the free space then fell to a few KiB, and the cluster did not restart.

**Cause.** From reading the code, four things add up. All shards merge at about the same time, and each merge takes the size of its inputs until a checkpoint has released them. The last limits were
fractions of the reserve, and so smaller than one segment. They were compared with a measurement that was up to 250 ms old. And relocation checked no limit at all.

**Fix.** While space is low, a metadata server runs one large merge and 4 MiB of small ones, and the next only once their inputs are deleted. Others that are running stop, and one that fails waits
for a random time. Merges never stop altogether, since they are what frees the backend. The last limits and the ballast now shrink only below 1 GiB, and count what was written since the measurement.
A segment is relocated only if its live values fit.

The original script then passed five of five runs, with disks of 370, 400 and 450 MiB. The lowest free space that it sampled was 60 MiB.

**Tests.** `internal/metadata/index/space_test.go`, `TestIndexValuesLeaveASmallDiskRoomForARestart` and `TestRelocationWaitsUntilItsValuesFit`.

**Cost.** In the reserve, each metadata server finishes at most one large merge for each checkpoint, about every 10 s, so space returns more slowly. On a disk of under 4 GiB the ballast and the last limits are up to four times as large.
A shard whose merge needs more than the free space still cannot be merged until servers or space are added.
