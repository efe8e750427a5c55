# Bug 169: a second missing storage directory was admitted after the repair delay

**Found by** an independent model, testing the operator's procedures.

**How it showed.** Two of three storage servers started without their mounts. The second waited, but became ready after `repair_delay`, and new volumes were opened on the two empty directories. Once the disks were mounted, 39 of 300 new objects got 503: both copies were under the mount points.

**Cause.** Repair made the waiting server the former server of its volumes (R27), and the check of an empty or rolled-back disk looked only at listed replicas.

**Fix.** The check also covers a former server, while neither replica is complete or on a disk that was assigned the volume.

Two directories that go missing one after the other, with a complete refill in between, still count as two replaced disks, since nothing tells them from those. Mounting both old disks at once then makes the newer objects unavailable, which the status reports, until either directory returns. Nothing is deleted.

**Test.** `TestSecondMissingDiskWaitsAfterItsReplicasHaveMoved`, with a mutant, and `TestVolumesUnderTwoMountPointsReturnWithEitherDirectory` in internal/controller.

**Cost.** If both disks are really lost, the second server waits for `tenure drain --lost`, as it already did within `repair_delay`.
