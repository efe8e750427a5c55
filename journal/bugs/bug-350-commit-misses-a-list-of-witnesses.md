# Bug 350: a commit misses the witnesses that can confirm a start

**Found by** an independent model, testing the fix of [bug 344](bug-344-brief-failure-removes-a-witness.md), which caused it.

**How it showed.** Three of seven storage servers hold no volume, and have failed for less than `repair_delay`. Writes are acknowledged. After a power loss the backend returns to snapshots, and all storage servers start but the fourth and fifth. An acknowledged key got 404.

**Cause.** A start needs a quorum of two lists of witnesses: one with the failed servers, and one without. A commit went only to the first, and does not wait for servers that are down. So only the fourth and fifth had recorded it, and the others formed both quorums.

**Fix.** Every exchange goes to both lists, and waits for a majority of each (R32). The read of saved records covers both too. No schema changes.

**The first version** (`e827347`) missed snapshots from before the failure. That map names only the first five servers, so a start did not ask the sixth and seventh, which had the record. An independent model got 404 in 4 of 4 runs.
A start now asks every storage server that is not lost, and still needs only the same quorums. `TestStartReadsTheRecordOfAServerThatBecameAWitnessLater` fails without that. It exposed [bug 360](bug-360-stale-record-hides-a-rollback.md).
`b580399` still omitted drained servers, and missed one whose drain was canceled after the snapshot in 6 of 8 runs.

**The same mistake elsewhere.** The choice of relays, and the cache of recorded observations, also counted one list. All three now use `hasMajorities`.

**Tests.** `TestSnapshotsAreRefusedAfterMostWitnessesMissedTheWrites` runs real processes. It failed in 2 of 2 runs without the fix, and passed in 3 of 3 with it. `TestCommitAwaitsEachListThatCanConfirmAStart` also fails without it, and has a mutant.

**Cost.** The lists are equal unless a witness without volumes has failed for less than `repair_delay`. Each such witness adds at most one call to a commit. A start makes one call to each storage server, and waits up to 500 ms if any is silent.
