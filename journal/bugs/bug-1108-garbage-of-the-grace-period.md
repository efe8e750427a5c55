# Bug 1108: fast writes fill the space that caches leave free (open)

**Found by** a [history check](../history-check-backup-upgrade-and-bazel.md): on four disks of 80 MiB that were mostly garbage, writes got 507 for over 30 s.

**In the simulation,** four disks have 48 MiB in all. One write in four adds to a cache, and the others replace 50 objects of another bucket. Each row is one run of 13,760 writes.

| Time in which the writes equal the space for clients | Refused | Longest series |
|---|---|---|
| 30 s | 6,645 | 12 s |
| 1 minute | 4,586 | 9 s |
| 2 minutes | 2,178 | 6 s |
| 4 minutes | 111 | 3 s |
| 8 minutes | 0 | |

**Cause.** Caches leave an eighth of the space free, and garbage is freed only after `grace_period` and a few rounds, about 45 s. The refusals begin where the writes of that time exceed that eighth.
A store of 24 TB that takes 1.6 GB/s turns over in four hours.

**Not built.** A slack that follows the rate of writes would evict a cache for every burst, and could not help the first row. A shorter grace period while the store is full would reject the pointers of slow uploads.

**Test.** `TestCacheLeavesSpaceForTheGarbageOfFastWrites` is expected to fail, and did in five of five seeds.
