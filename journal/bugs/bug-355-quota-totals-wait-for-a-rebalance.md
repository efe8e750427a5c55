# Bug 355: owners got no totals for quotas while shards moved

**Found by** an independent model, testing the core.

**How it showed.** These are real processes on four cores. The figures after the fix are from one run each.

| Case | Before | After |
|---|---|---|
| One of three metadata servers restarts, with 4,096 shards. Last `403 QuotaExceeded` after the bucket was emptied | 35 and 65 s | 0.1 s |
| 24 metadata servers restart 0.6 s apart, with 256 shards. First accepted write to a bucket with a quota | Over 18 s in 3 of 3 runs | 4.6 s |
| The same with three servers and 4,096 shards | Over 36 s in 3 of 3 runs | 3.3 s |

**Cause.** A total needed reports that covered every shard at its current epoch, and one moved shard discarded its server's whole report. During a rebalance, that never held.

**Fix.** A report has the sizes of each shard, and the controller's server sums the latest ones. Such a total can lack the growth of a shard that its new owner has not counted yet, so that owner keeps it in its estimate.
The new field raises the protocol version to 6. The first version (`b84572b`) kept 5, and an independent model showed that its controller panicked at the report of an earlier build.

**The same mistake elsewhere.** The counts of volumes already outlast handoffs. `tenure bucket list` and the planner of evictions still use whole reports, and both know when those are incomplete.

**Tests.** `TestOwnersGetBucketSizesWhileShardsKeepMoving` fails with the earlier planner, and `TestQuotaIncludesTheGrowthOfAnUncountedShard` without the owner's part. `TestSizeTableCountsTheLatestOwnerOfEachShardOnce` covers late and expired reports.

**Cost.** A report grows by at most 15 bytes for each group of each shard. A write to a bucket with a quota updates one more map entry.
