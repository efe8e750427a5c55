# Bug 39: one valid patch killed each owner in turn

**Found by** an independent model, testing patches.

**Symptom.** A patch of 200 KiB added an array of 100,000 zeros, and 80 times copied it, tested an element and removed the copy. Its owner took 957 MiB. The gateway resent the patch to each successor.

**Cause.** The limit counted 16 MiB of copied text, but a value that a path enters takes about 70 bytes for each element, and the rollback keeps what is removed. The document was charged only before and after a group.

**Fix.** A `Document` counts an upper bound of every allocation since it was last plain text, and never subtracts. A running patch reserves that count from the owner's budget through a `Meter`.

- If other documents use the budget, the patch is rolled back and left undecided, so the gateway resends it. The rest of its group goes on.
- Past 128 MiB it gets `PatchLimitExceeded`. That admits the densest array and the densest object of 4 MiB.
- Before either answer, a document that earlier patches have used becomes plain text, and the patch runs once more. So the refusal does not depend on what was cached.

**Tests.** `TestPatchIsChargedForItsMemoryWhileItRuns` in `internal/metadata`; `TestPatchBeyondABoundIsRefused`, `TestCountedMemoryCoversTheHeap` and `TestSmallPatchesOfTheDensestDocumentsMeetNoBound` in `jsonpatch`.
On real processes, the patch is refused in 0.7 s, and its owner peaks at 178 MiB.

**Cost.** `BenchmarkPatch/apply` went from 2.0 to 2.6 µs, in one run each on a busy machine. The only document of an owner may still exceed a budget of less than 128 MiB.
