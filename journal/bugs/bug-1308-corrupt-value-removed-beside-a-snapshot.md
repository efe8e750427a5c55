# Bug 1308: a corrupt value was removed on the word of a snapshot, and a protected write was lost

**Found by** an independent model, testing suspected losses on real processes.

**How it showed.** Two backend servers acknowledged a log batch. After a power loss one started on a snapshot, and the other had one inverted byte in that batch.
The status was healthy, the key got 404, and a second create won. Every witness was intact.

**Cause.** Since bug 49, a server removed a corrupt value that both peers lacked, unless a peer's disk was *known* to be old. A snapshot of the last boot is not known to be old.
The removal left the lineage unchanged, so it still claimed the write, R32 passed, and the seal took the gap for the end of the log. Maps and index values took the same path.

**Fix.** A removal needs a proof from one peer's stored lineage: for each earlier boot of this disk, the peer has merged that boot's commits of the value's class, or has covered its exclusion.
That peer has then held every acknowledged value, so its lack proves a delete or a failed put. `tenure recover`, which gives up writes, also permits the removal. The proof replaces the checks for an empty, old or uncovered peer. No message or stored form changes.

| Option that lost | Why |
|---|---|
| Lower the lineage at the removal | Clients have verified the boots by then, and observations of those boots have superseded the one that would refuse them |
| Trust a peer that has caught up | It may have done so by an operator's exclusion. `spec/corruption.pml` has the counterexample |
| Trust the cover of the last boot alone | The same, one restart later |
| Require the proof from both peers | Only the survivor that first excludes a server records the cover, and a blocked catch-up never passes it on |
| Store a placeholder on the peers | It turns one corrupt disk into three, and the only remedy would be a recovery |

**Tests.** `TestCorruptValueBesideASnapshotStaysUntilARecovery`, for each class, and `TestCorruptValueStaysAfterAnOperatorHasExcludedItsServer` failed first, and each has a mutant.
`TestCorruptValueOfAFailedPutIsRemovedAfterACover` and the tests of bug 49 check that needless values still go. The finder's script now gets 503 and `corrupt_keys`.

**Cost.** One call to a peer for each corrupt key. A put that had reached only one disk when all three servers stopped, and that is corrupt at the next start, blocked its group until the fix of [bug 1530](bug-1530-corrupt-unacknowledged-batch-blocks-a-start.md).
The backend's disks cannot tell that case from this bug. Emptying the corrupt disk beside a snapshot lost the write: see [bug 1465](bug-1465-catch-up-loses-its-source.md).
