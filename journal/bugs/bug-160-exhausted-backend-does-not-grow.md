# Bug 160: a server that was added to four or more exhausted backend servers got almost no slots

**Found by** a model following up the fix of bug 66.

**How it showed.** Four, or six, backend disks were so full that deletes got 507. An added server got 16, or 9, slots, and no further move started.

**Cause.** The plan also exchanges slots among the old servers. Each step took the next slots by index, and so soon included a move to an exhausted server. That move waited for space, and all moves that would have freed some waited for it.

**Fix.** A step postpones the moves to an exhausted server that also loses slots, and takes the next ones by index. Meanwhile no server loses so many slots that it must regain more than one step's 16, which it could not do in its reserve (bug 66).

A first attempt took only the moves whose receivers had the most space. In the simulator, the growth from five or six servers then stalled, probably because it had no such limit.

**Test.** `TestAddedServerGetsSlotsFromExhaustedServers`, from three to nine servers. On real processes, with a filler file on each of six disks that shrank with its server's slots, the added server got 109 slots instead of 9.

**Cost.** One more field in a server's status, which each step now reads from all servers.
