# Bug 274: an upgrade waits for dead storage servers that were repaired but not drained (open)

**Found by** an independent model, attacking the fixes of the witnesses.

**How it shows.** On an earlier release, three of the first five storage servers die in turn, and repair moves their volumes. After the upgrade no metadata server starts, and the status asks for those servers. Nothing is lost, and `--accept-loss` ends the wait.

**Cause.** A repaired server stops being a witness once the map has `StorageServer.Failed`. No earlier release stored that, and only a running controller sets it.

**Why it is open.** No fix was implemented; two were considered and rejected. Omitting every server without volumes would change the witnesses of each new or expanded cluster whenever a volume is placed, and a start could then miss those that hold the record.
Skipping the wait when no answering witness has a record would also skip it when their disks were emptied or rolled back, which is bug 15. A fix needs a mark in the map that witnesses have been in use.

**Workaround.** The upgrade steps drain dead storage servers first.

**Test.** `TestUpgradeDoesNotWaitForRepairedStorageServers`, which is expected to fail. It runs the check of the witnesses on such a map.
