# Bug 1331: an S3 service with unsorted listings lost restore points (fixed)

**Found by** an independent model. With such a service, pruning damaged 8 to 29 of 41 fresh restore points, and `--at latest` restored older data.

**Cause.** The first listed point was taken for the oldest, and the last for the newest. Each page also continued after the last name of the previous one, which skips or repeats files unless the names ascend.

**Fix.** A store promises no order. Pages follow the service's continuation token, the points are sorted, and pruning reads each listing to its end. A truncated listing without a new token is an error, since it might hide a pin.
Refusing an unsorted listing would have made the existing archives on such services unrestorable. The cost is that an hourly pruning lists all files, as its audit already did.

**Test.** `TestVisitFilesNeedsNoOrder`. The store in memory now lists in descending order, so `TestInterruptedPruningLeavesEveryListedPointWhole`, `TestSelectedPointIsNeverAfterTheTime` and every simulated backup check it too.
