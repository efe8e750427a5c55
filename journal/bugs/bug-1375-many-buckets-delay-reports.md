# Bug 1375: many buckets break the bounds of quotas, caches and counts (open)

**Found by** an independent model at c647f681, on processes.

With 700,000 objects in 9,000 buckets, a quota for 256 objects took up to 363, a cache exceeded its size by 12 s of writes, and counts were 6 s old, in two of two runs. With all objects in one bucket, those were 269, 2.4 s and 0.4 s.

**Cause.** Each full report visits every pair of shard and bucket, and searches the map for each. `getReportPause` then waits ten times as long, up to 5 s.
A quota's early report waits behind the full one, in the same goroutine of `sizeReporter`.

**Fix, not tried.** Keep each server's totals incrementally, and report only the buckets that changed.

- A new planner, and a shard that has moved, still need a full report.
- A cutoff changes a bucket's counts without any write.
- A shorter pause alone costs CPU time: three idle owners already took 1.4 cores.

**Tests.** `TestEarlyReportDoesNotWaitForAFullCount` and `TestCountsOfManyBucketsAreAboutASecondOld` are expected to fail. Their owner is a fake whose full count takes 0.5 s, so they do not notice a count that only becomes faster.
