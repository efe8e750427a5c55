# Bug 203: beside a dead storage server, collection used up its headroom

**Found by** an independent model, testing the core. A test on real processes reproduced it.

**How it showed.** One of three servers of a full store was dead, and a tenth of the objects were deleted. Deleting most of the others then did not make the store writable again.

**Cause.** Relocation writes two copies, and a volume of a dead server frees only one. The planner condemned such volumes up to 95% live, so each lowered the free space until no volume fitted.

**Fix.** For a volume with a replica on a server that is unreachable or can get no volume:

- While space is short, it is condemned only if that frees at least what relocation writes. Otherwise it waits for repair, or for more deletes.
- Its live bytes count as taken from every other host for good, and must leave space to relocate one volume.
- Its size is subtracted from the space that limits the backlog, down to the half of the headroom that repair cannot take.

Skipping all such volumes was rejected: with three servers they hold two thirds of the data, whose deletion would free nothing.

**Tests.** `TestDeletesFreeAFullStoreWithADeadServer` failed before the fix, both with and without repair. `TestDegradedVolumesLeaveSpaceForRelocation` covers each limit.

**Cost.** While space is short, the garbage of a dead server's volume stays until the volume is repaired or half of it is garbage. While a server is away, the backlog of a nearly full store is smaller.
