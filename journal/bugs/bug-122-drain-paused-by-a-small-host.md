# Bug 122: a drain that fitted never started beside a nearly full host

**Found by** an independent model, trying to break the fixes of the second copy.

**How it showed.** 110 MiB were to move into 138 MiB of free space, 7 MiB of it on a small host. No copy started. The fix of bug 109 caused this.

**Cause.** The drain paused if its proportional share would fill any host, although the excess would go to the others.

**Fix.** A drain pauses only if the moves exceed all free space, or those of one kept replica's host exceed the free space of the other hosts.

**Test.** `TestDrainThatFitsEndsBesideANearlyFullServer` in internal/simulation.

**Cost.** A drain may fill a small host.
