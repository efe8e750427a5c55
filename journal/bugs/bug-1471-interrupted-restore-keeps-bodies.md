# Bug 1471: an interrupted restore's bodies stay until the cluster is restored (open)

**Found by** an independent model, as the remainder of [bug 1340](bug-1340-parallel-restores-fill-the-cluster.md). Each interruption leaves the bodies of up to 16 unfinished shards for each command. With few shards or many interruptions, they fill the disks, and the restore then needs more space or empty data directories. No data is lost.

**Cause.** Collection needs an owner for every shard (R19), and no shard has one during a restore (R51).

**What a fix needs.** The bodies of a shard in progress are in no index, so the restored shards alone cannot confirm a volume. A timeout fences nobody, since a paused command may still report its manifest. The claims must be in the map, and the controller must refuse a manifest whose claim has ended, or whose volumes are condemned. That changes R51, and needs a model first.

**Test.** `TestInterruptedRestoreFreesItsBodies`, which is expected to fail.
