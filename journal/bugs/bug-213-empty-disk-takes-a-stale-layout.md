# Bug 213: an empty or old backend disk kept a drained server's stale layout, and the backend never started

**Found by** an independent model, testing the operator's tools.

**How it showed.** A backend server was drained while it was down. After a power loss it started with all others, and another one started on an empty disk. No backend server became ready, although two had current disks. An old snapshot in place of the empty disk did the same.

**Cause.** The fix of bug 152. An unconfirmed layout passes only between peers that have compared their histories, and a server that restarted forgot the replica sets that it had left. Here the two layouts shared no set, so no heartbeat succeeded, and the newer one could not be confirmed without that server.

**Fix.** A server answers the heartbeats of a set that it has left from the records on its disk, as it did from memory before a restart. The sender compares the histories, and follows. An empty disk also skips layouts that give it no slot, since those have no peers to follow.
Taking the newest layout instead would bring back bug 152.

**Test.** `TestReplacedDiskCatchesUpBesideTheStaleLayoutOfADrainedServer`, with empty and old disks in random orders of starts. On real processes both cases went from 0 to 60 of 60 readable objects.

**Cost.** Two reads of records for each such heartbeat.

**Limit.** Bug 218 describes a hole of this fix.
