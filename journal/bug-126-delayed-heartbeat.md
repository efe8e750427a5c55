# Bug 126: a delayed heartbeat made two current backend disks look old

**Found by** the simulation, after another change had shifted its seeds.

**How it showed.** Two backend servers restarted on empty directories, as after failed mounts. With their disks back, the replica set waited for good, and named both as old.

**Cause.** Each empty server received a heartbeat that the other's previous process had sent, took itself for the only empty disk, and chose a boot. The current disks had missed those boots.

**Fix.** Until a server has chosen its boot, it judges a peer's disk only by the replies to its own heartbeats.

**Test.** `TestDelayedHeartbeatGivesAnEmptyDiskNoBoot`.

**Cost.** A start may wait one more retry of 50 ms for a peer that starts later.
