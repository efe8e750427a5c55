# Bug 613: after a refused short rollback, the current disks were refused too (fixed before the release)

**Found by** an independent model, testing log copies on real processes.

**How it showed.** The disks of five or six backend servers went back by 30 to 200 ms, and all nodes restarted. One replica set was refused, so nothing was served, and the status advised mounting the current disks.
Those were then refused, since their maps ended too early. Only `tenure recover` helped, and the witnesses reported `writes_lost`. No request got a wrong answer.

**Cause.** The start check covered only the replica set of the map, and the others at their first use. Before [log copies](../log-copies.md), the witnesses had a record of every commit, so that set exposed nearly any rollback under load.
Now they may have one only for another set. A controller was elected, committed maps on the snapshots, and registered the storage servers.

**Fix.** The first metadata server reads every replica set in its start check. No controller runs before that has passed, so the witnesses do not report a loss either.
The cost: it also waits while two servers of any one set are down. Nearly every shard's index needs that set anyway.

**Left to [bug 614](bug-614-running-controller-writes-to-snapshots.md).** A controller that keeps running across the rollback checks each set by itself, against the witnesses and up to five members. If none of them has seen a lost write in the map's set, it can still commit maps there.

**Test.** `TestFirstMetadataServerAwaitsEveryReplicaSet`, with a mutant.
