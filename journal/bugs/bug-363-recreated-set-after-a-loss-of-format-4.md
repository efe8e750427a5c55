# Bug 363: a replica set that was created again after a loss of format 4 had no rollback detection

**Found by** an independent model, testing the fix of bug 360. The build before that fix shows it too.

**How it showed.** Commit `0afbe3f` accepts a loss, and drains three of six backend servers, whose directories are then emptied. After the upgrade the drains are canceled. When those disks later returned to snapshots, 17 to 20 of 64 acknowledged keys got 404, and no rollback was reported.

**Cause.** That commit's moves passed no loss count on, so the new set has a lower one than its predecessor. The predecessor's observation won every merge, and was then ignored for its epoch.
Bugs 360, 364 and [370](bug-370-observation-ignored-after-its-epoch-fell.md) have the same root: a process kept one observation for each set and omitted position, although two observations alone do not always show which is later.
One with a higher loss count and a lower epoch may precede a set's new life, or follow the rollback of that life. Only the layout and the disk can tell.

**Invariant.** In any order of merges, the result refuses every disk that one of its inputs refuses, and no current disk (R32).

**Fix.** Clients and witnesses keep a list. An observation replaces another only if it is later, and lower in neither epoch nor loss count, which are the two values by which a check disregards one. Otherwise both stay, and each is checked by itself.
That removes the special rule for format 4, whose result depended on the order of arrival, and the sort of the records at a start. No schema changes. The original script now reports the rollback.

**The first version** had only that. On real processes it missed a return to snapshots of the predecessor: their loss count of 1 passed for a loss that was accepted after the new set's observations, which had 0.
A new observation now takes the highest count that the client knows for its set, and the same run reports the rollback.

| Rejected option | Reason |
|---|---|
| Drop the observations that the layout has made obsolete | A witness has no layout, and a client's may be stale or rolled back |
| Raise the loss count on the new set's disks | That count also decides which disks have diverged |
| Keep the highest epoch in one observation | Gives a predecessor's boots its successor's epoch, and refuses current disks |

**Tests.** `TestMergedObservationsRefuseTheSameSnapshotsAndNoCurrentDisk` checks the invariant on 2,000 random histories with restarts, moves, new lives, accepted losses and an upgrade.
`TestRollbackOfASetThatWasCreatedAgainWithALowerLossCountIsRefused` runs the backend servers in the simulator, fails without the fix, and has a mutant for the first version.

**Cost.** Records may keep one more observation for each epoch, accepted loss and omitted position of a set. In a set whose disks have a lower count than its observations, a backend server's `--accept-loss` does not end the refusal, and a metadata server's is needed.
