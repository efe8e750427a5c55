# Bug 1104: pruning removes the point of a running restore

**How it showed.** A restore from the oldest point failed with "the restore point has expired meanwhile". A cluster's restore then had to start again on empty disks, from a later point.

**Fix.** R60: the restore stores a pin in the archive. `spec/prune.pml` has a counterexample for each other order of the steps.

| Where the pin is | Why not |
|---|---|
| In the map | A drill restores into another cluster, which cannot reach the one that prunes |
| In a copy of the point, so that later points can still expire | A command that runs as root creates files and directories that the servers cannot read |
| **In the name of an empty file in the archive's root** | Chosen. A server can list and delete that. A killed restore delays pruning for two hours |

**Left.** A restore that cannot write to the archive, a dry run, and a restore from a point of cluster version 11 have no pin, and get the error as before.

**Tests.** `TestRunningRestoreKeepsItsPoint`, `TestPruningKeepsAPinnedPointUntilThePinExpires`.
