# Bug 404: a drain of two storage servers cut off the download of a replaced version

**Found by** an independent model, testing the attempt on [bug 67](bug-67-restart-drops-holds.md) in `a59e4a3`. No release has this bug.

**How it showed.** A client read a replaced version slowly, and both servers of one of its volumes were drained. With no fault, five such drains cut it off in 3 of 3 runs. One drain sufficed if the gateway was paused for 20 s.

**Cause.** The held volume stayed in the map, so the drain moved it, but its holders did not move. The planner asked the new servers before the next renewal, and removed the volume. The old replicas were deleted as moved.

**Fix.** That change is reverted. A collected volume leaves the map, and a drain waits for its holds. Both cases then returned the whole body on real processes, in one run each.

**Test.** `TestDownloadOfADeletedVersionOutlastsADrainOfItsServers` fails without the fix, at its check that the held volume has left the map. Only real processes showed the cut download.

**Cost.** The replacement of both disks during one download cuts it off again, as bug 67 lists.
