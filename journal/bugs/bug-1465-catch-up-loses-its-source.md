# Bug 1465: a snapshot passes for current if its catch-up loses the only copy of a write (open)

**Found by** a model, while it fixed [bug 1308](bug-1308-corrupt-value-removed-beside-a-snapshot.md). It has shown only in the simulator.

**How it shows.** Two backend servers hold a write. One starts on a snapshot, and the other's copy is corrupt, so the key gets 503. That second disk is then emptied, against the advice of `tenure status --safe-to-stop`. The key is now absent.
By the code, the loss of that disk during any such catch-up has the same result.

**Cause.** A group serves before its server's catch-up ends, so clients accept a boot for the lineage that it is still merging. Observations of that boot then supersede the one that would refuse the snapshot.
If the source's disk is lost, the catch-up ends with a smaller lineage, and nothing compares that again.

**Why it is open.** No fix was built. These were considered:

| Option | Obstacle |
|---|---|
| Refuse to end a catch-up with a smaller lineage | A plain restart beside the loss of one disk looks the same, and must serve |
| Offer only the stored lineage | After a power loss no group would serve until all had caught up, and one blocked group would stop its whole replica set |
| Mark the snapshot as incomplete while a corrupt value blocks it | It covers only corruption, and the documented remedy, `tenure merge-disks`, would then lose the write |

**Left to try.** Keep an observation until the boots that supersede it have caught up, and take a new boot if a catch-up's lineage shrinks. That changes `Observation.Merge`, and needs a cluster version.

**Test.** `TestSnapshotIsRefusedIfItsCatchUpLosesTheOnlyCopy` is marked as expected to fail.
