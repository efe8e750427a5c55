# Bug 1690: empty volumes stay condemned for a round, and a full cache refuses writes

**Found by** an independent model: `TestCacheMakesRoomForARepair` failed in one of 120 seeds. [Bug 1481](bug-1481-finished-repairs-counted-twice.md) had taken that for bug 1108.

**How it showed.** After the loss of a storage server, the planner condemned 27 empty volumes of a cache. They normally leave the map within milliseconds, but stayed for seconds.
Each server adds its condemned volumes to its headroom, which took the remaining free space, so a write got 507.

**Cause.** Each owner reports as soon as it has read a condemnation. Two owners had read that map before the planner's server, which ignored their confirmations of volumes that it did not know as condemned. Their next reports were due 5 s later.

**Fix.** The planner waits for the map of a report that confirms a volume, for at most half of the call's timeout. The conditions of a confirmation (R19) are unchanged.
Keeping early confirmations would need a second table and the same checks later, and a repeated report would need a new field in the reply.

**Cost.** Such a report takes one read of the map longer.

**Test.** `TestConfirmationThatPrecedesThePlannersMapIsRecorded` failed before the fix.
