# Bug 197: short-lived buckets used up the limit of absent names

**Found by** an independent model, as a lead from the fix of [bug 30](bug-30-answers-before-outcomes.md). A test in the simulator reproduced it, and another model did so with boto3 on real processes.

**How it showed.** After 1,000 cycles of a write to an absent bucket, its creation and its deletion, a write to an absent name got 503 instead of 404. A deletion alone did not count.

**Cause.** The limit counted placeholders. Each cycle leaves one for two hours, even under the same name.

**Fix.** It counts the names that have a placeholder and have had no bucket since. Each of the others needed an administrator's CreateBucket, and the limit on changes of buckets bounds those. The 503 now names its cause.

**Test.** `TestPlaceholdersOfCreatedBucketsDoNotCountTowardTheLimit`. It failed in its last cycle before the fix.

**Cost.** None.
