# Bug 362: many buckets delayed the reports for a quota

**Found by** an independent model, testing the fix of bug 355. The build before that fix shows it too.

**How it showed.** With 200,000 objects in 999 other buckets and 256 shards, four clients stored 410 to 594 objects under a quota for 256, in 5 of 5 runs. With those objects in one bucket, they stored 258 to 261.
With 4,096 shards on busy cores, a write was still refused 4 s after the bucket was emptied. Whether the fix of bug 355 lengthened that is not known.

**Cause.** Each report counted every group of every shard, and the next one waited ten times as long as that took. An early report waited too.

**Fix.** Quotas have a report of their own, with only sizes. A full one is sent every second, and after any failure or change of the controller. An early one has only the pairs of shard and bucket that writes have changed.
It carries sizes and not differences, so it may arrive twice. Counting all buckets with a quota was rejected, since every bucket may have one.

| Real processes, 999 other buckets, 256 shards, 300,000 objects | Before | After |
|---|---|---|
| Objects under a quota for 256, in three fills | 439, 710, 733 | 257, 259, 258 |
| Last 403 after space was freed during a restart, in one run | 2.1 s | 0.0 s |
| Cores of an idle metadata server | 0.11 to 0.13 | 0.14 to 0.15 |
| Traffic of the idle cluster | 1.4 MB/s | 1.8 MB/s |

**The same mistake elsewhere.** One loop both loaded the counts of moved shards and recounted buckets whose rules had changed, so a long recount kept moved shards out of the reports. These are now two loops.
One acts only before a shard's counts are known and the other only afterwards, so their scans never overlap (R22). This was not run on real processes, where it needs millions of objects.

**Tests.** `TestEarlyReportsAreNotDelayedByManyBuckets` failed before the fix, and `TestLongRecountDoesNotDelayTheSizesOfAMovedShard` fails with one loop.
`TestPartialReportChangesOnlyItsBuckets`, `TestPartialReadsOfBucketSizesCoverEachChangedShardOnce` and `TestRecountDoesNotOverlapTheFirstCountOfAShard` cover the parts.

**Cost.** A new protocol version, one more call each second from each metadata server, and the idle load in the table.
