# Bug 219: a waiting backend server of an abandoned history displaced a newly added one

**Found by** an independent model, attacking the fix of bug 212.

**How it showed.** After a restore, backend-4 waited on its old directory. A server that was then added, under any name, exited with status 3 as if it had been replaced. So did the first of two abandoned servers that were emptied in turn. No key was lost.

**Cause.** A heartbeat named its replica set by indexes, and the new server got the index that the waiting one had in its own layout. A new set has no written boots, so the histories did not differ, and the peers recorded the wrong server's boot.

**Fix.** A server gets a random ID when it is added to the layout. A heartbeat is refused unless both sides have the same IDs for its set, and a layout is adopted only if it keeps the name and ID at each index. Names alone would miss a server that is added again.

**Test.** `TestAbandonedServersAreEmptiedAndAddedAgainInTurn`. The scripts pass with other names, with the same names, and for the remedy.

**Cost.** One field in a layout's servers, and one in a heartbeat.
