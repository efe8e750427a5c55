# Bug 214: nodes follow abandoned backend servers that had replaced all restored ones

**Found by** a model, attacking its own fix of bug 212.

**How it showed.** After a backup, three backend servers are added and the three original ones are drained. The backup is restored, and the added servers start on their old directories before the restored ones have caught up. Nodes that started meanwhile kept the abandoned layout.
On real processes, requests for later objects then failed. A DELETE and a PUT of an empty object were acknowledged on the abandoned disks, which the documented remedy empties.

**Cause.** The added servers are the oldest that have slots in their own layout, so they confirm it. The restored servers revoke that once they run, but a node never returns to a lower version.

**Rejected.** Waiting for every drained server that the file lists would stop each cluster whose old machines are gone. Nor may a node follow the restored servers on their word: the same backend disks run if drained servers start on snapshots by mistake (`TestSnapshotsOfDrainedServersDisplaceNoLayout`).

**Fix.** The storage disks tell the two cases apart, since a restore includes them. The rule applies only if all the first servers have been replaced, and most witnesses that answer are older than their registration in the map, or of another history.

- While two replaced servers of the configuration are silent or lack their replacements, no metadata server or gateway starts. So nothing is acknowledged.
- Once two of them confirm an earlier layout, a node that has not joined exits, and takes that layout at its next start. A node that has joined never does.

A first version compared only the disks' map versions, and failed in 5 of 5 runs if the storage servers started last. They had read the restored map, and recorded the version with which the abandoned history had registered them. A witness's observations change only after its registration, so they count too.

| Case on real processes | Before | After |
|---|---|---|
| The restored backend servers start 6 s late | Two writes acknowledged on the abandoned disks, and no recovery | 503, and the restored state within 14 s of their start |
| They start 0.5 s late, or the storage servers start last | Not run | The same |
| No restore, and the drained servers are down | Not run | Healthy |
| No restore, and they start on snapshots | All keys are read | All keys are read |

**Test.** `TestStartingNodeLeavesServersThatHadReplacedAllRestoredOnes`, with a mutant. The late start of the storage servers, and the exit of the process, were checked only by those runs.

**Cost.** The nodes exit once. If only the storage disks were rolled back, and the file still lists two replaced servers that are down, those tables must be deleted before a metadata server or gateway starts.

**What stays open.** Nodes still follow the abandoned layout if the restore has missed the oldest backend server, and that forms a replica set with two added ones. `TestClientIgnoresTheLayoutOfAnOldestServerThatMissedARestore` is expected to fail.
The same evidence could delay the start there, which was not tried. The restored servers then wait for an operator anyway, and confirm no layout to return to.

An independent model found that the fix also misses a cluster whose storage servers were all replaced too, since the witnesses of the abandoned map then have current disks. In two runs, 146 and 265 creates were acknowledged in that history, and the restored storage disks joined it.
Every disk that this map needs is then that of a cluster which was never restored, so only a wait for its drained servers could prevent it, which is rejected above. Both cases omit a step of the restore procedure.

**Closed by [the explicit restore](../explicit-restore.md),** which supersedes the open cases and expected failures above. The servers that joined later keep the earlier cluster ID, so the restored nodes and they refuse each other. `TestRestoreIgnoresServersThatHadReplacedAllRestoredOnes` and `TestRestoreWithoutTheOldestBackendServerIgnoresLaterOnes` apply both open cases to real processes.
The fix above was deleted, with its test and mutant.
