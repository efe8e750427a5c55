# Bug 450: a bucket was deleted after the revocation of the sender's key had returned

**Found by** an independent model, reading the controller. It was then reproduced on real processes.

**How it showed.** An administrator's key sent DeleteBucket while `tenure key delete` revoked it. The command returned, ListBuckets still listed the bucket, and then the bucket disappeared and the DeleteBucket got 204. That breaks R30, and takes no fault. The bucket was empty, so no object was lost.

**Cause.** A deletion takes two maps (R19): one condemns the bucket, and one removes it after the owners have found it empty. Only the first checks the sender's permission. A revocation in the same map or between the two waited only for the owners, which is quicker than their check and another commit.

**Fix.** `key delete`, `key update` and `key rotate --overlap 0` are acknowledged only after every condemnation in their map is resolved. The wait reads only the map, so it also holds for a retry at the next controller, and for a repeated `key delete`. It ignores later condemnations, so a stream of deletions cannot starve it. It is separate from `waitForOwners`, whose remembered success may come from another kind of change. No format changes.

A second check of the permission at the removal was rejected by reasoning: the map does not store the sender's authorization, so the next controller could not make it.

Every other change that the controller decides checks the permission and applies in one map.

**Test.** `TestDeleteBucketNeverAppliesAfterItsRevocationIsAcknowledged` fails without the fix, for each of the three commands. On real processes, 50 runs of `key delete` each raced 8 deletions:

| Buckets listed after the command, and deleted later | `15bf3d2` | Fixed |
|---|---|---|
| No fault | 28 of 400 | 0 of 400 |
| The metadata servers pause when the command prints its result | 19 of 400 | 0 of 400 |
| The same, but the deletions end before the command starts | 0 of 400 | 0 of 400 |

**Cost.** These commands wait for the bucket deletions in progress, whichever key sent them. A check of a bucket times out after 4 s. The revocation itself is committed and enforced as early as before. The duration of `key rotate --overlap 0`, while 8 clients create and delete buckets, in one run of each build:

| | `15bf3d2` | Fixed |
|---|---|---|
| No fault, median of 40 | 70 ms | 93 ms |
| After a kill of each of three metadata servers | 0.13-0.37 s | 0.38-0.59 s |
| After a pause of each | 2.10-2.38 s | 2.30-2.40 s |

Nothing is left to try.
