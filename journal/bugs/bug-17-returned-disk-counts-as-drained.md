# Bug 17: a returned disk with the only copy counted as drained

**Found by** an independent model, testing the operator's tools.

**How it showed.** After `drain --lost`, one of the servers started on its intact disk. While it handed its records over, it was drained and safe to stop, and `fsck --delete-lost` deleted 119 intact objects.

**Cause.** A server did not report the replicas that it was handing over, and the controller counted only those that the map gave it.

**Fix.** A server reports its handovers, and they count as its volumes and as a risk in stopping it. A running server that has not reported yet is not drained either. One that hands over a lost volume becomes its former server,
so reads get 503 instead of `DataLost`, also if it crashes meanwhile. `fsck --delete-lost` deletes nothing while a running server may have something to hand over.
A disk that returns to a server which is still listed for a lost volume hands its records to the partner in the same way.

Testing this showed a second window: a partial copy that was published between two polls of its target counted as complete, so `drain --lost` could end early. It is now published after a poll has shown it.

**Test.** `TestReturnedDiskIsNeededUntilItHasHandedOver` and `TestReturnedDiskOfAListedServerGivesItsRecordsToThePartner` in internal/simulation, `TestRunningServerIsDrainedOnlyOnceItHasReportedItsVolumes` in internal/node/admin, and `TestPartialCopyNeverCountsAsComplete` in internal/controller.

**Cost.** A drain waits for the handovers, which need both listed replicas. A cache still deletes its lost objects until the controller has polled the returned server.
