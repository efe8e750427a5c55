# Bug 1220: the simulator's final check required a copy on a destroyed host (fixed)

**Found by** seed 10000509 at acfb97cf: "reading every copy of cold/362 took over 1m0s". No data was lost. Each read succeeded, and both surviving copies were intact.

**Cause.** The seed has three hosts and three copies, and destroys one host. Repair has no target, so the map keeps the failed server's replica, and the status reports a pending copy. The check read every listed replica, including that one.
Sixteen other seeds with such a loss passed. In the three whose logs were read, collection was removing volumes, and new ones have two replicas. Here volume 27 was not collected.

**Fix,** in the check alone. A copy may fail only if its server is on the destroyed host and marked as failed, and each of at least two surviving storage hosts has a verified copy. If a host is free, the check still waits for the repair.

**Test.** `TestFinalCheckAcceptsOnlyAnIrreplaceableCopyOnALostHost` failed with the old check for three copies on three hosts, also at dfb4f638. It also requires the repair when a host is free, and an error when a surviving copy is unreadable.
