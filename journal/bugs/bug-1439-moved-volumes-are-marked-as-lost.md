# Bug 1439: after a recovery, an outage of a moved volume's holders marks it as lost

**Found by** an independent model, on processes of c647f681.

The backend snapshots preceded a drain. The servers that held the volumes since then were killed just after the recovery's map, and started 12 s later. Meanwhile all 100 objects got `500 DataLost`, although no disk was declared lost. A cache deleted them all. Without the outage, every object was readable.

**Cause.** `Draft.AdoptVolumes` discards the holders of the volumes that the old map lists. The planner knows only the handovers of ready servers, so it takes the emptied replicas for a collected volume.

**Fix.** The recovery's map lists each moved replica where it is (`Draft.AdoptMovedReplicas`), so nothing is handed back. Holders that joined after the snapshots are not in the old map, so the plan records every remaining server with its disk ID, and `Draft.AdoptStorageServers` adds them. Beside a listed holder, an absent server keeps its replica, because the other copy may be that of an unfinished repair. [Bug 1541](bug-1541-recovery-forgets-the-source-of-a-repair.md) extends that to the other absent servers.

Former servers lost: a volume has room for only one, reads would still wait for a copy, and removed servers would stay listed. Asking each server for its host and disk ID lost too, since a server without a map cannot tell whether such a field is active.

**Cost.** Two fields of the recovery record, which only a cluster at version 13 writes. Until then, only holders that the old map names are adopted. If every holder is named absent and the listed replicas are empty, the volume still counts as collected: nothing that remains tells the two apart.

**Test.** `TestAcceptedLossRecordsTheHoldersOfAMovedVolume`.
