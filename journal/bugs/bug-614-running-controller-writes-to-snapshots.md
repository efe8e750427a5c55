# Bug 614: a running controller commits maps on snapshots that another replica set exposes (fixed before the release)

**Found by** an independent model on real processes, as the remainder of [bug 613](bug-613-maps-on-refused-snapshots.md).

**How it shows.** The disks of six backend servers go back by 0.1 s, and one metadata server keeps running. It refuses one replica set, but has seen no lost write in that of the map, and commits maps there.
The current disks are then refused too, and only `tenure recover` helps. No request gets a wrong answer.

**Cause.** A running server checks each replica set by itself. Before [log copies](../log-copies.md), the witnesses had a record of every commit, which under load exposed nearly any rollback in each set.

**Options.** Committing no map while any set is refused is not enough, since the map's set may start first. Nor is a check before each put, which a put in flight outlasts.

**Fix.** The check of a new boot also reads the lineages of every other replica set, and needs two servers of each that lack no known write. That covers logs and indexes too. It verifies no boot, so the sets do not wait for each other.
The cost is that of a first start: while two servers of one set are down, no other set can restart two of its own.

**Test.** `TestControllerThatRefusesOneReplicaSetCommitsNoMapOnTheSnapshotsOfAnother`, with a mutant.
