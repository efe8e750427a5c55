# Bug 1375: many buckets broke the bounds of quotas, caches and counts

**Found by** an independent model at c647f681, on processes.

With 700,000 objects in 9,000 buckets, a quota for 256 objects took up to 363, a cache exceeded its size by 12 s of writes, and counts were 6 s old, in two of two runs. With all objects in one bucket, those were 269, 2.4 s and 0.4 s.

**Cause.** Each full report visits every pair of shard and bucket, and searched the map several times for each, copying a whole `Bucket` in each step. `getReportPause` then waited ten times as long, up to 5 s.
A quota's early report waited behind the full one, in the same goroutine of `sizeReporter`.

**Fix.** On three cores, in two runs, twelve such quotas then took 266 to 286 objects, the cache exceeded its size by at most 2.2 s, and counts were at most 0.4 s old. No change was measured by itself. The remaining excess is [bug 1754](bug-1754-replies-with-all-totals-delay-quotas.md).

- `FindBucket` compares IDs in place, and the count of a bucket without limits makes no further search.
- A slow full count of sizes has its own goroutine. The partial reports of that time are also applied to it, so it undoes none. A quick one stays inline, and needs no extra report.
- The pause after a count of usage is at most a second, and is part of the interval.
- From cluster version 13, a slow count is sent as its changes, unless it adds a shard or removes a bucket. A partial report therefore keeps its shards from expiring at the planner.
- The pause after a partial report is as long as its reading, and no longer ten times that.

With only the first three, one run took up to 287 objects and another 383.

Totals that each server keeps incrementally were not built. A new planner and a moved shard would still need a full report, and a cutoff changes counts without any write.

**Cost.** A count that takes over 0.1 s now gets more than a tenth of a core: a third at 0.5 s. It still visits every pair, and the owner keeps the 16 bytes that it last sent for each, which adds to [bug 1374](bug-1374-many-buckets-exceed-owner-memory.md).

**Tests.** `TestEarlyReportDoesNotWaitForAFullCount` and `TestCountsOfManyBucketsAreAboutASecondOld` fail without the fix. `TestFullCountTakesOnlyTheChangesThatWereReadAfterIt` covers the overlap, and `TestChangesOfAFullCountHaveItsEffect` the changes.
