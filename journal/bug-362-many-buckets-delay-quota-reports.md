# Bug 362: many buckets delay the reports for a quota (open)

**Found by** an independent model, testing the fix of bug 355. The build before that fix shows it too.

**How it shows.** With 200,000 objects in 999 other buckets and 256 shards, four clients stored 410 to 594 objects under a quota for 256, in 5 of 5 runs. With those objects in one bucket, they stored 258 to 261.
With 4,096 shards on busy cores, a write was still refused 4 s after the bucket was emptied. Whether the fix of bug 355 lengthened that is not known.

**Cause.** From reading: each report counts every group of every shard, and the next one waits ten times as long as that took. An early report waits too.

**Left to try.** No fix was built. An early report could count only the buckets with a quota. Without the pause, one nearly full bucket would occupy a core of each owner.

**Test.** `TestEarlyReportsAreNotDelayedByManyBuckets`, which is expected to fail.
