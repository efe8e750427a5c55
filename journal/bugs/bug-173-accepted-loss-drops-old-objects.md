# Bug 173: an accepted loss dropped objects that were older than every remaining disk

**Found by** an independent model, testing the operator's tools.

**How it showed.** With six backend servers, one group of three returned to snapshots, and an operator accepted the loss. Of 40 objects from before the snapshots, 17 got 404 in one case, and 4 in the other. The manual spoke only of later writes.

**Causes.** In both cases the data was on the remaining disks.

- The map was current, and a shard's index and log were old. The writes that the index lacked were in a log which the map had retired, so nobody read it, and the controller deleted it.
- The map was old, and the index current. An object that had been replaced, or moved by collection, pointed into a volume that the map lacked. Its entry and the volume were deleted.

**Fix.** R32.

- Each log records its start in the backend, so it is found whichever disks are old. A shard whose checkpoint or index is missing or incomplete replays every remaining decision that its index may lack, also those before a checkpoint, in the order of its epochs.
- No log is retired until every shard has opened after a loss, and batches that return are not deleted while a shard is closed.
- The map that accepts the loss lists the later volumes that the storage servers report.

The list of retired logs was tried first as the only source of names. It may be as old as the log, and then lacks it.

**What cannot be fixed.** A flush deletes the batches, a merge deletes its inputs, and collection deletes a volume, each once the replacement is durable. If the replacement is on the lost disks and the deletion on the remaining ones,
no disk has the entry. The body may remain, but a record holds neither key nor boundary, so nothing can name it. The manual lists these cases, and the flag's help and log line say that older writes can be lost.

**Tests.** `TestAcceptLossKeepsTheObjectsThatPrecedeTheSnapshots` on real processes, `TestRemainingLogsGiveTheDecisionsAfterAManifestInOrder`, and `TestRetiredLogIsKeptWhileAShardIsClosed` with a mutant.
`TestAcceptedLossGivesUpOnlyWhatTheBackendLacks` expects more objects in three of its eight combinations.

**Cost.** One permanent backend key for each incarnation, and one new call. After a loss, each owner of such a shard reads every log, and unused later volumes stay until collection removes them.

**Limits.** Runs that no remaining manifest names are not read. A later volume is given up if neither of its servers answers when the loss is accepted.
