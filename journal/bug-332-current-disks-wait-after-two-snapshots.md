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

**Left to try.** The third server could store its peers' commit counts, or a starting server could ask the witnesses, so that the snapshots take no boot ID. The first changes the disk format, and the second makes the backend's start depend on storage servers.

**Workaround.** Start the waiting servers once with `--accept-loss`. The manual and the status now say so, and the test checks that it keeps every key.

**Test.** `TestCurrentDisksCatchUpAfterAStartOnTwoSnapshots` in the simulator, which is expected to fail.
