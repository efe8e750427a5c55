# Bug 274: an upgrade waits for dead storage servers that were repaired but not drained (open)

**Found by** an independent model, attacking the fixes of the witnesses.

**How it shows.** On an earlier release, three of the first five storage servers die in turn, and repair moves their volumes. After the upgrade no metadata server starts, and the status asks for those servers. Nothing is lost, and `--accept-loss` ends the wait.

**Cause.** A repaired server stops being a witness once the map has `StorageServer.Failed`. No earlier release stored that, and only a running controller sets it.

**Attempt.** A map with `Terms` marks that witnesses have been in use, since both came with format 4. On a map without that mark, a prototype skipped the wait if every storage server that holds a volume answered, with no observation and no later position.
That ended the outage, and reopened bug 15, because a rollback of the backend also removes the mark. Each case ran once on real processes. It starts with six storage servers on `7f9a478`, of which 1 to 3 die and are repaired, and with snapshots from just before the upgrade:

| After the upgrade | Without the prototype | With it |
|---|---|---|
| Servers 4 to 6 start | 503 | Serves |
| Only servers 1 to 3 start, and a delete is acknowledged. After a power loss the backend returns to its snapshots, and 4 to 6 start first | 503 | The deleted object exists |
| All six start, and a delete is acknowledged. After a power loss the backend and 4 to 6 return to their snapshots, and start first | 503 | The deleted object exists |

**Why no mark is safe.** In all three rows, every disk that answers is byte for byte that of the snapshots. So any rule that starts in the first row starts in the others, wherever the mark is stored. Only servers 1 to 3, or an operator, can tell them apart.
Storing the mark on servers 4 to 6 before the first write would exclude the second row, but not the third. A cluster whose map already had `Failed` for servers 1 to 3 also missed the third, since all witnesses of that map were rolled back: see bug 15's remainder.
A fix would extend that remainder to every earlier map, in which a dead server cannot be told from a new one that has no volume yet and becomes a witness. Maps of `0afbe3f` have `Terms`, and would need another mark with the same flaw.

Two other options were rejected. Omitting every server without volumes would change the witnesses of each new or expanded cluster whenever a volume is placed, and a start could then miss those that hold the record.
Skipping the wait when no answering witness has a record would also skip it when their disks were emptied or rolled back.

**Workaround.** The upgrade steps drain dead storage servers first.

**Test.** `TestUpgradeNamesAWaiverOfRepairedStorageServers`. It runs the check of the witnesses on such a map.

**Further triggers** are a raised `repair_delay`, and a server without volumes for which it has not passed: see [bug 344](bug-344-brief-failure-removes-a-witness.md).

**Resolution.** The refusal stays, for the reason above. The status and the log now name `tenure witness waive` with the silent servers, which ends the wait without accepting any loss: see [the waiver](../rollback-evidence.md#the-waiver).
`TestWaiverStartsAClusterWithoutItsRepairedWitnesses` shows that on real processes, and the two earlier tests now require the advice and its effect.

**Listed again.** The argument above excludes a safe mark, but its third row is beyond the fault model for later maps too, so it does not exclude every fix. The subtest "without a waiver" of `TestUpgradeNamesAWaiverOfRepairedStorageServers` is expected to fail.
