# Bug 221: a patch deep inside a large document was refused

**Found by** a model that reviewed the fix of [bug 42](bug-42-patch-work.md), which had caused it.

**Symptom.** In a document of 4 MiB, a patch whose path was over 15 deep got `400 PatchLimitExceeded`. The third release applied it, and the manual allows a depth of 100.

**Cause.** A path reads a value once for each object or array around it. Those reads counted toward the 64 MiB that a patch may read.

**Fix.** Entering has its own bound of 425 MiB, which is every level of the largest and deepest document. Only copies can exceed it.

**Tests.** `TestDeepestValueOfTheLargestDocumentCanBePatched`. The deep case of `TestPatchBeyondABoundIsRefused` expected the wrong refusal, and now enters copies.

**Cost.** One patch can scan 489 MiB instead of 64. It still yields its computation slot after each value of a MiB, so only its own key waits for it.
