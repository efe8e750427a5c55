# Bug 400: a cache was not evicted during a rebalance

**Found by** an independent model, as a lead from reading the fix of [bug 355](bug-355-quota-totals-wait-for-a-rebalance.md).

**How it showed.** One of three metadata servers restarted, with 4,096 shards on busy cores, and the rebalance took about 30 s. A cache for 256 objects got about 15 writes/s, so it may hold about 490 while eviction waits.
It held 649 and 749 objects in two runs, and shrank only after the last move.

**Cause.** The planner discarded every report that had a moved shard. It saw only the server that gained shards, and it started no refresh without a complete count.

**Fix.** The planner keeps the last five reports of each server. If the recent ones include every shard, it counts a selection that has no shard twice, and the refreshes continue.
The cutoff still waits as it does for late refreshes: for 15 s, and until the cache is a tenth above its size. In two runs, the largest sampled counts were 454 and 458, and about 300 after that wait.

**What failed.** The first version also let the cutoff follow those reports at once. It evicted 2 of 20 objects that a client kept reading, probably because the crash had lost their marks. With the wait, none was evicted in two runs.

**Tests.** `TestCacheKeepsItsSizeWhileShardsKeepMoving` fails without the fix. `TestReportsAcrossHandoffsCountNoShardTwice` covers the selection.

**Cost.** The controller's server holds five reports of each server instead of one. The count of evicted objects misses those in shards that were moving.
