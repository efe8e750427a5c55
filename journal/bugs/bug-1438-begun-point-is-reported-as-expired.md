# Bug 1438: a concurrent restore reports a newer restore point as expired (fixed)

**Found by** an independent model, on processes of c647f681.

One `tenure restore --from` waited for the nodes. The archive gained a restore point, from which a second command began the restore. The first then failed with "the restore point from which the cluster was begun has expired; a restore needs empty data directories". Without the new point, both succeeded.

**Cause.** `findBegunPoint` searched `Source.Points`, which is listed before that wait.

**Fix.** A command lists the points again if it does not know the one from which the restore was begun.

**Test.** `TestRestoreContinuesFromAPointThatIsNewerThanItsListing`.
