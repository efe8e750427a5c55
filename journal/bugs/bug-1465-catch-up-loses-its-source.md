# Bug 1465: a snapshot passes for current if its catch-up loses the only copy of a write

**Found by** a model, while it fixed [bug 1308](bug-1308-corrupt-value-removed-beside-a-snapshot.md). It has shown only in the simulator.

**How it shows.** Two backend servers hold a write. One starts on a snapshot, and the other's copy is corrupt, so the key gets 503. That second disk is then emptied, against the advice of `tenure status --safe-to-stop`. The key is now absent.
By the code, the loss of that disk during any such catch-up has the same result.

**Cause.** A group serves before its server's catch-up ends, so clients accept a boot for the lineage that it is still merging. Observations of that boot then supersede the one that would refuse the snapshot.
If the source's disk is lost, the catch-up ends with a smaller lineage, and nothing compares that again.

**Fix.** Two rules, and `spec/catchup.pml` has a counterexample for the omission of either.

- A reply says whether its boot is still catching up. The observation of such a quorum is provisional, and supersedes none of earlier boots until a quorum of the same boots has caught up.
- A boot whose pending lineage shrinks excludes itself, and takes a new boot. Every client then checks that against the observations that were kept.

A plain restart beside the loss of one disk passes that check, since its own lineage has its earlier boot. These options lost:

| Option | Obstacle |
|---|---|
| Refuse to end a catch-up with a smaller lineage | A plain restart beside the loss of one disk looks the same, and must serve |
| Offer only the stored lineage | After a power loss no group would serve until all had caught up, and one blocked group would stop its whole replica set |
| Mark the snapshot as incomplete while a corrupt value blocks it | It covers only corruption, and the documented remedy, `tenure merge-disks`, would then lose the write |

Keeping the boot if only a running source's commits are missing lost too: that source may have run since before the snapshot.

**Cost.** One byte in each reply of a backend server. A catch-up whose source is excluded or emptied meanwhile starts again, and compares the digests of the groups that it had merged.
A witness keeps one more observation for each restart, until the same two servers have formed a quorum after their catch-up. The first rule needs cluster version 13.

**Test.** `TestSnapshotIsRefusedIfItsCatchUpLosesTheOnlyCopy`, with a mutant for each rule.
