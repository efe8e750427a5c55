# Bug 1600: a recovery lists holders that the old map declares lost

**Found by** an independent model, on processes of 43842582. No release had it.

The backend snapshots were taken during the repair of two lost disks. Their replacements, under the same names, then took over every replica. They were down for 14 s just after the recovery, and a cache deleted all 40 objects. With c647f681, a volume whose handover has begun waits for them.

**Cause.** The fix of [bug 1439](bug-1439-moved-volumes-are-marked-as-lost.md) lists the holders, and kept their `Lost` flags. The planner gives up a volume once all its servers are down and declared lost.

**Fix.** A server whose replica the recovery's map adopts stays drained, but is no longer declared lost. Revoking the declaration of every remaining server lost, since it is still true of one that has received nothing since.

**Cost.** A volume whose replicas were all on the earlier disks of such servers waits until the operator repeats `tenure drain --lost`.

**Test.** `TestAcceptedLossRevokesTheDeclaredLossOfANewHolder`.
