# Bug 1333: a clone continued the original's archive, and each pruned the other's files (fixed)

**Found by** an independent model. A clone from a disk snapshot, with no access to anything but the archive, left 13 of 29 restore points damaged.

**Cause.** R49 makes the heads of one map a chain. A clone has the same IDs and a map of its own, so the archive had two chains, and pruning assumed one.

**Fix.** R63: before a point is published, an empty file claims its predecessor, and the writer then lists the claims. At most one of the two ever continues the common point, so the archive keeps one chain whenever either pauses or dies. The other records a conflict, which stops the first one's pruning (R64) and marks the later points as disputed.
A command with a cluster knows from its map whether the chain is its own. Any other takes a disputed point only by its exact time.

| Option | Why it lost |
|---|---|
| Stop if the newest point is foreign | If the clone publishes first, it never learns of the original, and prunes |
| Name the predecessor in each point | Pruning would have to read all points, 43,000 by default, and both could still publish |
| List all points in each round | 43 requests a minute, and a race between the listing and the put |

The cost is five small calls of the archive for each point, and a listing of all points after a change of the planner. If the clone is first, the original's backup fails until it gets a new archive: nothing tells the two apart.
Before cluster version 13 there are no claims or conflict files. Each point then lists the others first, which misses only two publications at the same moment.

**Test.** `spec/prune.pml` with `CLONE`, `TestOnlyOneCloneContinuesAnArchive`, `TestLateCloneStopsOnlyThePruning`, `TestPrunedClaimHidesNoClone` and `TestDisputedPointNeedsItsExactTime`.
