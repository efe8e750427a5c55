# Bug 11: after a rollback, volume IDs were reused, and later drains lost new objects

**Found by** an independent model, testing the operator's tools.

**How it showed.** The backend directories were rolled back, and a metadata server started with `--accept-loss`. After a rolling restart and three drains, up to 200 of 200 objects
that were written after the recovery were unreadable, under a healthy status. A storage server that was added after a restored backup caused the same without the flag.

**Cause.** The old map allocated IDs of which the disks still had replicas. Those were reopened with their catalogs, so a copy omitted every new record. Nothing but a version identified a history, and the new one soon passed it.

**Fix.** R32. Each map lists its terms, and a storage disk records a version with its term. A disk of another history waits unchanged. `--accept-loss` no longer skips the check: if a node contradicts the backend,
it commits one map that skips 2²⁰ versions, volume IDs and bucket IDs beyond the highest reported ones. That map also changes every volume, so replicas that the abandoned history had moved are handed back, and a volume that it had collected is marked as lost.
A replica that is already on a disk is never opened as a new volume, which covers a disk whose record lags by a heartbeat.

| Option | Verdict |
|---|---|
| Raise `NextVolumeID` when a disk with a higher ID registers | Deletes every unlisted replica without an operator's consent |
| A hash of the predecessor in each delta | A disk that missed some maps cannot be placed once those deltas are deleted |
| Always skip IDs under the flag | A flag that stays in a unit would use up the 32-bit IDs in 4,000 restarts |
| Skip exactly to the highest reported ID | Needs an answer from every disk, and disks of format 3 report none |

**Test.** `TestAcceptLossReusesNoIDAndRecoversMovedVolumes` and `TestAcceptLossReportsTheObjectsThatWereCollected` on real processes, `TestDiskOfAnotherHistoryWaitsUnchangedUntilTheLossIsAccepted` and `TestStoredReplicaIsNeverOpenedAsANewVolume`.

**Cost.** Up to 20 bytes in each delta, 14 for each term in a snapshot, and a synced write of `identity.json` at a heartbeat after a volume or bucket was created.
A disk that has missed more than 1,024 terms cannot be placed, and joins. Neither can a disk of format 3 whose version is below that of the upgrade.
