# Bug 1344: a restored cluster applied a retried create again (fixed)

**Found by** an independent model. The object had expired, and its bucket was deleted and created again. The original answered the retry from its outcome, and the restored cluster created the object.

**Cause.** The covered entry is the outcome (R21), under the deleted bucket's ID. A restore point included only existing buckets.

**Fix.** From cluster version 13, a point also includes the deleted buckets that the map's outcomes still name, unless the backup had omitted them. Their objects are covered, so they are shipped without bodies, and their uploads are dropped. An omitted bucket, such as a cache, is still restored without its objects and the outcomes in them.

**Test.** `TestRestoredClusterHasTheOutcomesOfADeletedBucket`.
