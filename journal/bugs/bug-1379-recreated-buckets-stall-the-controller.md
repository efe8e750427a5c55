# Bug 1379: a takeover lasts up to 20 s after thousands of buckets were created again (open)

**Found by** an independent model at c647f681, on processes.

Two sets of 9,700 buckets were created and deleted, and one was created again. Takeovers then took 6 to 20 s in three runs, against 0.2 to 0.8 s with new names. From reading, that lasts until the deletions' outcomes expire after two hours.

**Cause.** Each step of cluster time calls `Draft.UpdateBucketHistories` in the goroutine that commits maps. It scans all outcomes for each bucket with a predecessor, which took over 3 s.
That exceeds the step of 2 s, so every round repeats the scan, and each map of a takeover waits for one.

**Fix, not tried.** Remove a predecessor when its deletion's outcome expires, or index the deleted IDs by name in one pass. The index would also serve [bug 1380](bug-1380-absent-buckets-overload-the-controller.md).
A placeholder is a predecessor too, and none may be removed while a retry can need its outcomes (P4).

**Test.** `TestStepOfClusterTimeTakesFewPassesOverTheOutcomes` is expected to fail. With 4,000 buckets, a step takes as long as thousands of passes over the outcomes, against a limit of 300.
