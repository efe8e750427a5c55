# Bug 1222: a drained and removed storage server cannot rejoin while another is down (open)

**Found by** seed 10003778 of `TestSeeds` at acfb97cf: "convergence took over 1m0s".

| Virtual time | Event |
|---|---|
| 1.7 s | `storage-0` is drained. |
| 3.2 s | Its host loses power. |
| 6.1 s | The drain is finished and the server is down, so map 28 removes it, and lists its disk in `FormerDisks` with version 28. |
| 15.3 s | The host of `storage-1` and `metadata-1` is lost for good, so three metadata servers are the expected count. |
| 19.2 s | The drain is canceled. |
| From 21.1 s | The planner defers the registration of `storage-0`: "data_dir was rolled back". From 23.3 s it names `storage-1`. |

**Cause.** Since 13d0d24f, which dfb4f638 includes, `Draft.RemoveStorageServer` records the version of the removal for the disk, because a snapshot may have the same version as the disk itself.
So the current disk counts as rolled back too. `checkOtherHostsCurrent` defers such a disk until the storage servers of all other hosts answer or are declared lost (R32).
No data is at risk, since no volume refers to the server. The cluster lacks its capacity, and the message names a rollback that did not happen.

**Partial fix.** The disk of a removed server takes a new ID at once if it holds no replica. That discards nothing, and equals a start on an empty `data_dir`.
On processes, that alone failed: `tenure drain` returned while the server was still deleting its last replicas, at 50 MiB/s each. A replica now counts until it is deleted, or an attempt has failed.
So a server that is stopped after `tenure drain` has returned rejoins while another is down. **Cost:** a drain ends later by the deletion of its last volumes, which is 5 s for one of 256 MiB.

**What stays open** is the case of the seed, which still fails: a server that was down before it had deleted its replicas. Its disk equals a snapshot from just before that failure, byte for byte, so no rule can tell them apart.

| Option | Why it was not built |
|---|---|
| Let that disk take a new ID without the check | The new ID discards the disk's content. If the disk is a snapshot and the first part of a restore, that content is needed. |
| Let it register, and keep its old replicas until all other hosts answer | It would record positions of the running history, after which a restored cluster refuses it. |
| Let the simulation empty that disk, as an operator would | It would hide the wait from the liveness check. |

**Tests.** `TestRemovedStorageServerRejoinsWhileAnotherIsDown`, `TestServerReportsARemovedVolumeUntilItsDeletionEnds`, and a mutant that discards a disk with replicas.
`TestStorageServerThatWasDrainedWhileDownRejoinsWhileAnotherIsDown` is expected to fail. It also shows that the server registers once the other one runs.
