# Bug 160: a server that was added to four or more exhausted backend servers got almost no slots (open)

**Found by** a model following up the fix of bug 66.

**How it showed.** Four, or six, backend disks were so full that deletes got 507. An added server got 16, or 9, slots, and no further move started.

**Cause.** The plan also exchanges slots among the old servers. Each step took the next slots by index, and so soon included a move to an exhausted server. That move waited for space, and all moves that would have freed some waited for it.

**Attempt.** A step took only the moves whose receivers were at the lowest space level, and none to an exhausted server. In the simulator the growth from four servers then finished, but that from five or six did not,
and neither did the growth from six servers at their reserve, which works today. So it was undone. Why those stalled was not established. The targets, and each server's gain on balance, are computed from the present slots, so another order of moves may change both.

**Test.** `TestAddedServerGetsSlotsFromExhaustedServers` is marked as expected to fail.
