# Bug 1439: after a recovery, an outage of a moved volume's holders marks it as lost (open)

**Found by** an independent model, on processes of c647f681.

The backend snapshots preceded a drain. The servers that held the volumes since then were killed just after the recovery's map, and started 12 s later. Meanwhile all 100 objects got `500 DataLost`, although no disk was declared lost. A cache deleted them all. Without the outage, every object was readable.

**Cause.** `Draft.AdoptVolumes` discards the holders of the volumes that the old map lists. The planner knows only the handovers of ready servers, so it takes the emptied replicas for a collected volume. Recording the holders as former servers may also fix bug 1436 and a part of bug 1437; that is untested.

**Test.** `TestAcceptedLossRecordsTheHoldersOfAMovedVolume` is expected to fail.
