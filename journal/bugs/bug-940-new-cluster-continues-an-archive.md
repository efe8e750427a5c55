# Bug 940: a cluster that was created again could continue the archive of the lost one (fixed)

**Found by** reading the code. No release had it.

**Cause.** `tenure backup start` recognized its own archive by `cluster.id` and `cluster.secret`. After the loss of a site, `tenure create` with the same configuration gives a cluster that has both, and whose map versions start again.
Rounds are map versions, and R49 needs them to increase. The new cluster's first point would sort before the old ones and count as the oldest, so pruning would delete the files of earlier rounds, which hold the lost cluster's first copy.

**Fix.** The archive's header has the map's creation ID, and `start` refuses another. A restore under a new `cluster.id` was refused already.

**Test.** `TestClusterThatIsCreatedAgainCannotContinueTheArchive`. It shows that the earlier code accepted the archive, and does not wait for the deletion.
