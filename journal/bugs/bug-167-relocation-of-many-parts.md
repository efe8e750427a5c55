# Bug 167: each relocated part logged its whole object

**Found by** a model, reading the collector.

**How it showed.** In the simulator, the relocation of 200 parts of an object with 10,000 took 200 commits. Each logs the whole entry, which the pacer's floor allows less than once a second. Collection did not stop, but a busy owner would move a few MiB/s, and its other volumes would wait. It was not run on real processes, since such an object has 50 GB.

**Cause.** The owner replaced one piece in each decision.

**Fix.** The pieces of a large entry share a commit, until `relocation_rate` and not the floor is the limit. Slow copies are committed four times in `grace_period`. A piece that fails still keeps only its own volume.

**Test.** `TestPartsOfALargeEntryShareTheirCommits`, which now sees at most two commits, `TestSlowCopiesOfPartsAreCommittedWithinTheGracePeriod` and `TestUnreadablePartKeepsOnlyItsVolume` in internal/metadata/collector.

**Cost.** A failed commit wastes about a second of copies instead of one piece.
