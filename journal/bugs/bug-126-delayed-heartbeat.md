# Bug 126: a delayed heartbeat made two current backend disks look old

**Found by** the simulation, after another change had shifted its seeds.

**How it showed.** Two backend servers restarted on empty directories, as after failed mounts. With their disks back, the replica set waited for good, and named both as old.

**Cause.** Each empty server received a heartbeat that the other's previous process had sent, took itself for the only empty disk, and chose a boot. The current disks had missed those boots.

**Fix.** Until a server has chosen its boot, it judges a peer's disk only by the replies to its own heartbeats.

Another seed had the same end by a second way: the empty disks took boots in a replica set that had no keys yet, and a slot then switched to it. A disk that has yet to be refilled now takes no boot in such a set.

**Tests.** `TestDelayedHeartbeatGivesAnEmptyDiskNoBoot` and `TestEmptyDisksTakeNoBootInASetWithoutKeys`.

**Cost.** A start may wait one more retry of 50 ms for a peer that starts later.
