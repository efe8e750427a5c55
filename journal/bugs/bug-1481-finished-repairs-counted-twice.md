# Bug 1481: a repair that fits makes the store refuse writes for a moment

**Found by** an independent model, when the fix of [bug 60](bug-60-large-cluster-outages.md) changed the schedule of `TestCacheMakesRoomForARepair`. The previous release fails that test in 2 of 120 seeds, once in this way.

**How it showed.** Just after the repair of a lost storage server began, a write to a cache got 507, although the repair needed only half of the free space.

**Cause.** The planner withholds the free space that pending repairs need. A finished copy stayed pending until a map published it, while its target already reported less free space. So 39 moves needed 0.50 of the free space at first, and 1.29 once their copies existed.

**Fix.** Finished copies no longer count. Those in progress still count whole, which the limit on concurrent copies bounds; subtracting their progress would need the time of each target's status. It costs nothing.

**Test.** `TestCacheMakesRoomForARepair` failed before it. It then still failed with seed 53, the only one of the first 120, in another way: 10 s after the loss, the eviction's own garbage filled the disks. [Bug 1690](bug-1690-confirmation-precedes-the-map.md) has a cause of that.
