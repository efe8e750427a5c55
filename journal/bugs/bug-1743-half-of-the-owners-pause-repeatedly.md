# Bug 1743: writes wait for over 10 s while half of the owners are paused repeatedly (open)

**Found by** an independent model, testing the fix of [bug 1370](bug-1370-repeatedly-paused-owner.md) on processes. c647f681 shows it too.

**How it shows.** Two of three metadata servers, one of them the controller, alternate between pauses of 1.7 s and runs of a few milliseconds.
The longest write took 10.5 to 12.2 s in three of six rounds, and once 15 s with pauses of 1.4 s. After one continuous pause it took 2.3 s. Nothing is lost.

**Cause.** `Table.isStalling` requires most other members to be steady, so that an overload starts no cascade of seals. The paused members then keep their shards until a lease happens to expire.

**Why it is open.** No fix was built. A steady observer could seal regardless of the others after a longer sum of pauses, but that must first be measured under overload.

**Test.** `TestTwoOfThreeOwnersThatArePausedRepeatedlyKeepP5` is expected to fail.
