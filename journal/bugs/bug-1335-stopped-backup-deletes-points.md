# Bug 1335: a stopped backup deleted restore points (fixed)

**Found by** an independent model. With a slow listing, the oldest points were deleted seconds after `backup stop` had returned.

**Cause.** A pruning read the map once, before its audit, and then ran to its end. It ignored a longer `--keep` in the same way.

**Fix.** R64: each batch of at most 256 deletions follows a new read of the map and of the header, under a lock. `stop`, and a `start` that lengthens the period, wait for that lock on every metadata server, and warn if one does not answer. A server that pauses between its check and its batch can still finish that batch, since an archive has no fence.
The cost is three reads for each batch.

**Test.** `TestPruningObeysThePresentSettings`.
