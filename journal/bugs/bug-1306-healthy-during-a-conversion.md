# Bug 1306: the status was healthy at 0% of a conversion to three copies (fixed)

**Found by** an independent model, on processes of c647f681. After a metadata server's restart, `tenure status --wait` returned within a second, while 300 of 300 objects had two copies.

**Cause.** `buckets_converting` needed a positive count of unconverted bytes. A failed read of the usage, and one that lacked shards after a handoff, counted 0.
So did a report from before the change of the copy count, if the bucket was empty then, or the count was changed twice within a second.

**Fix.** A bucket whose copy count has ever changed is reported until complete counts under its present setting show no unconverted bytes. A report carries the version of its map, and the usage is incomplete while one precedes the last change.
Owners of c647f681 send no such version. Until the upgrade is finalized, only the copy count in their report is compared, which misses those last two cases for up to a second.
A flag in the map lost: it needs the same evidence to be cleared, and does not exist for conversions that c647f681 has begun.

**Cost.** In a cluster with such a bucket, the status is unhealthy after each handoff until every owner has reported again, which they do each second. `tenure bucket list` waits as long after a change of `--copies`.

**Tests.** `TestConversionIsUnfinishedWithoutCompleteCurrentCounts` and `TestReportFromBeforeAChangeOfTheCopyCountEndsNoConversion`.
