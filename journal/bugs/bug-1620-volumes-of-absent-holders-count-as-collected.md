# Bug 1620: after a recovery, volumes that only absent disks hold count as collected

**Found by** an independent model, on processes of 9a5ebf16 and of c647f681.

The backend snapshots preceded the drain of two storage servers, which still ran on their emptied disks. The recovery lacked both servers that had taken over the replicas: `--absent` named them, or the configuration did not have them. Within 15 s of the start, a cache had deleted all 60 objects, although no disk was declared lost. They stayed deleted when both disks returned intact.

In an ordinary bucket, reads got `500 DataLost` instead of 503, and the status advised `tenure fsck --delete-lost`. Without that command, the objects returned with the disks. With one holder present, every object was read.

**Cause.** `storageView.isCollected` marks a volume as lost once all its listed replicas are empty, and no running server offers a handover. It ignores the servers that the recovery lacked. The fix of [bug 1439](bug-1439-moved-volumes-are-marked-as-lost.md) lists only the holders whose disks remain.

**Fix.** No remaining disk tells a moved volume from a collected one, so the planner waits. A volume from before the recovery, of which no replica has records, is marked as lost only once every storage server is healthy or declared lost (`listUnlistedHolders`).
That also holds if its listed servers are declared lost. Meanwhile the status counts it as unavailable and names the awaited servers, none of them leaves the map, and an empty disk does not replace one of two absent ones.

The map must know those servers. The recovery therefore lists the absent ones that joined after the snapshots. It takes them from the configuration, and from the map that the newest storage disk has recorded (`identity.Disk.StoragePeers`).

| Option that lost | Why |
|---|---|
| Wait only for servers with `AbsentBootID` | A returning server registers before it reports its handovers |
| A flag for each absent server in the map | The kept map may precede the cluster version that has the field |
| Never mark an emptied volume without an operator | Every recovery with all disks would need `tenure drain --lost` for healthy servers |

**Cost.** Beside an absent or stopped server, objects of collected volumes get 503 instead of 500 until it returns or is declared lost. Beside two absent hosts, volumes that were never written count as unavailable until they are collected. `identity.json` grows by about 30 bytes for each storage server.
Servers that joined after the snapshots are listed only from cluster version 13.

**Test.** `TestEmptiedVolumeIsNotLostWhileUndeclaredServersAreAbsent` and the others in its file, and `TestRecoveryListsTheUnconfiguredServersThatTheNewestDiskRecords`.
