# Bug 1423: a blob that was just reported as present was the first to be evicted

**Found by** an independent model.

**How it showed.** A cache had been idle for twice its minimum age. A hit named a blob, other builds wrote the cache's size, and the blob was gone 2.5 s after the hit.

**Cause.** A hit in the newest eighth of a cache leaves no mark, however old that eighth is. The minimum age counts from the write.

**Fix.** Under `bazel-cache`, the owner also marks every hit on an object that is older than a quarter of the minimum age. So with 4 hours, a blob outlasts the 3 hours for which Bazel relies on it.
Raising `MarkBefore` with the time would cost a map for each step, and change the policy of other caches.

**Cost.** More blobs of Bazel's cache are refreshed once.

**Test.** `TestHitInTheNewestEighthOfAnIdleBazelCacheCounts`.
