# Bug 1790: beside one lost zone of three, a restart stops all reads and writes (open)

**Found by** an independent model at bb457503, on processes. No release has it.

**How it shows.** Eight storage servers are on four hosts, in zones of one, one and two hosts. The zone with two hosts is lost, and writes continue. Then one backend server, the metadata servers, or all other nodes restart.
In four of four runs every read and write then failed for the 22 s that were observed, and the status named a waiver (P5). Nothing is lost. The cluster serves after the loss of another zone, and c647f681 serves after this one.

**Cause.** c9ad4f4c, the fix of [bug 1740](bug-1740-two-of-four-storage-hosts-stop-writes.md), made the two witnesses that remain after the loss of two hosts a quorum. Each zone has two of the six witnesses, so that pair is the one of the zone with two hosts.
It may hold the only records of a write, so a check waits for it, as in [bug 422](bug-422-start-beside-a-lost-host-and-a-dead-witness.md).

**Why that fix stays.** Without it bug 1740 returns: the loss of two hosts of four, or of one large zone, stops every write of a running cluster. This bug needs a restart as well.
No rule allows both in this layout: if writes continue on that zone alone, a start without it can miss them.

**Left to try.** A pair within one zone is no quorum if the list spans three zones. Writes would then wait after the loss of both other zones, which is bug 1740 for those two hosts. That changes R35, so it needs the model first. No fix was built.

**Test.** `TestStartWithoutTheZoneThatHasTwoOfFourHosts` is expected to fail, and checks the loss of another zone.
