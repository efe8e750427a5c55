# Bug 1422: the access log's recipe listed readers as writers, and omitted deletions

**Found by** an independent model.

**Cause.** It selected the lines with an ETag, apart from two reading operations. Other reads have an ETag too, and a deletion has none. No test ran it.

**Fix.** It names the writing operations, and requires a success.

**Test.** `TestAccessLogRecipeListsOnlyTheWritesOfAKey`.
