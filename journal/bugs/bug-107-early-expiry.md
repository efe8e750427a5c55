# Bug 107: objects expired about 1 s early after a stall of the backend

**Found by** an independent model, testing the core.

**How it showed.** Two backend servers were paused for 3 to 6 s. Objects with a lifetime of 9.9 s that were written just afterwards were absent after 8.9 s.

**Cause.** The margin of 4 s assumed a recent map. The map that was blocked in its commit added 2 s, the next one added 4 s at once, and an owner dated writes by the map before both. Nothing bounded the age of an owner's map either.

**Fix.** Both parts now have a bound, which a larger margin would not give. An owner adds the time since its last successful read of the map. The controller discards the time by which a step and its publication together exceed 4 s.
So no later map is ahead of a write's date by more than 4 s plus the time that has really passed.

**Test.** `TestNoObjectExpiresEarlyAfterAStall` stalls the backend, an owner and the controller for random times. Its first case failed before.
On real processes, with an owner and the controller each paused for 1.5 and 6 s, the first of 260 objects with a lifetime of 10 s was absent after 13.1 s.

A later run paused each of three owners for 0.5 to 13 s, and all of them for 3 and 8 s, with writes in flight. The first of 2,496 such objects was absent 11.1 s after its acknowledgement.

**Cost.** One read of the clock for each write. An object that is written while its owner cannot read the map, and the cluster time stands still, expires later by the length of that outage.
