# Bug 1620: after a recovery, volumes that only absent disks hold count as collected (open)

**Found by** an independent model, on processes of 9a5ebf16 and of c647f681.

The backend snapshots preceded the drain of two storage servers, which still ran on their emptied disks. The recovery lacked both servers that had taken over the replicas: `--absent` named them, or the configuration did not have them. Within 15 s of the start, a cache had deleted all 60 objects, although no disk was declared lost. They stayed deleted when both disks returned intact.

In an ordinary bucket, reads got `500 DataLost` instead of 503, and the status advised `tenure fsck --delete-lost`. Without that command, the objects returned with the disks. With one holder present, every object was read.

**Cause.** `storageView.isCollected` marks a volume as lost once all its listed replicas are empty, and no running server offers a handover. It ignores the servers that the recovery lacked. The fix of [bug 1439](bug-1439-moved-volumes-are-marked-as-lost.md) lists only the holders whose disks remain.

**Why it is open.** No remaining disk tells a moved volume from a collected one. A fix must wait until each absent server has returned or is declared lost. The map would then have to keep such a server although it has no volume, and to list those that joined after the snapshots.

**Test.** `TestEmptiedVolumeIsNotLostWhileUndeclaredServersAreAbsent` is expected to fail.
