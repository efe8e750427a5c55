# Bug 332: current backend disks wait after a start on two snapshots (open)

**Found by** an independent model, testing the manual's remedies on real processes.

**How it shows.** All three backend servers restart, two of them on snapshots of their last boot, and clients refuse those. The operator stops all three, and mounts the current disks. No server catches up, and every request fails until `--accept-loss`. Nothing is lost.

**Cause.** The restarted third server knows only its peers' last boot IDs, so it accepts the snapshots, and records their new boots (`chooseBoot`). Both current disks have then missed a recorded boot (`isOldDisk`), and `listBlockingDisks` blocks the set (R24).

**The attempt that failed.** A missed boot made a disk old only if the `WrittenBootIDs` of some member listed it or a later one. That ended the outage in the simulator, and hid an acknowledged write:

1. Servers A and B are copied. All three restart, and C records the new boots.
2. C is cut off, and A and B acknowledge a write.
3. All three restart, A and B on the copies. No disk lists the second boots as written, so all catch up, and a new client finds the key absent.

`TestTwoDisksThatMissedABootAnswerNothingWithoutARecordOfItsWrites` is that sequence. It fails with the attempt on both models, as do `TestReplicaSetWithTwoOldDisksAnswersNothing` and `TestTwoOldDisksStayUnchangedBesideANewerOne`.

**Rejected without a trial.**

- Storing the mark before the acknowledgement. Only A and B would have it, and theirs are the disks that are replaced. To wait for C would let one failed server stop writes.
- Accepting a disk that has more commits of its last boot than the missed boot had merged. That proves that the missed boot ran on a snapshot, but not that it served no write. Two snapshots that have caught up with a complete third disk do serve writes: 24 of 24 in each of 3 runs on real processes.

**Fix for all but the latest snapshots.** Each anti-entropy merge now adds the peer's commit counts to the lineage, and a start takes them as progress that it has heard. So the restarted third server exposes the snapshots as a running one does, and they take no boot ID.
It stores the counts of the previous merge, since a lineage claims to hold those commits, and the latest counts may include one whose keys the peer had not published. No format changes.
On real processes, with snapshots from 12 s before the stop, 32 of 32 keys were unreadable in 2 of 2 runs before, and none in 2 of 2 after. `TestRestartedPeerExposesTwoSnapshotsThatPrecedeItsMerges` fails without it.

**Cost.** One small synced write for each peer and replica set every 5 s. Two such snapshots now wait for `--accept-loss` even beside a complete third disk, as they do beside a running one.

**What stays open.** Snapshots from the last 10 s before the third server stopped or was cut off, or from later. A shorter interval cannot close that: a third server that is down stores nothing.
Only the witnesses know of those writes. A starting backend server cannot wait for them, because the cluster map lists them, and the backend holds that map.

**Workaround.** Start the waiting servers once with `--accept-loss`. The manual and the status now say so, and the test checks that it keeps every key.

**Test.** `TestCurrentDisksCatchUpAfterAStartOnTwoSnapshots` in the simulator.

## Remedy

`tenure merge-disks` replaces the workaround, and the status names it. It raises no loss count, so clients still refuse the merged disks if a write is missing: see [explicit recovery](../explicit-recovery.md).
The wait itself stays, because the failed attempt above shows that no backend server can tell this case from a rollback. The test now requires that advice, and every key after the merge.

**Listed again.** The merge needs an operator, and the witnesses hold the evidence that the backend servers lack. The subtest "without a merge" is expected to fail.
