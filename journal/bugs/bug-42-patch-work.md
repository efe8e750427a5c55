# Bug 42: patches of a large array stopped all patches of their owner

**Found by** two independent models, one testing patches and one reviewing the code.

**Symptom.** Patches with 1,000 insertions at the start of an array of 400,000 elements took seconds each. Another access key's patch in another bucket got 503 for over a minute.

**Cause.** Each insertion shifted the whole array. A group held one of four computation slots, and all of its answers, until its last patch had run.

**Fix.**

- An array is a list of blocks of up to 1,024 elements. A limit on shifted elements would instead have refused a real index that lists its newest entry first.
- Other costly operations remained: a comparison with a number of 4 MiB, and a deep path, which reads the text once for each level. A patch may read 64 MiB.
- A group gives up its slot after each MiB that it reads or allocates. After 32 MiB beyond the estimate for its document it ends, and its remaining patches join the key's queue again, unless their senders have left.

The first version lacked that estimate. An independent model found that two indexes of 4 MB, which evicted each other, then committed one patch for each load: 33/s in place of 260
(`TestExpansionOfALargeDocumentDoesNotEndItsGroup`).

**Tests.** `TestCostlyPatchesDelayNeitherOtherDocumentsNorTheirOwnAnswers` in `internal/metadata`; `TestPatchBeyondABoundIsRefused` and `TestLongArrayAgreesWithASlice` in `jsonpatch`.
On real processes, the 120 patches of the symptom succeed in 1.1 s together.

**Cost.** The bound on reading at first refused [valid deep paths](bug-221-deep-patch-refused.md). `BenchmarkLargeIndex`, a small patch of an index of nearly 4 MiB, went from 107 to 14 µs, rebuilds included, in one run each on a busy machine.
Four indexes of 3 MB that do not fit an owner of 512 MiB together got 169 to 273 patches/s, and 192 to 306 before, in five runs each on a busy machine.
