# Bug 157: a gateway that started on a rolled-back backend answered from the old map

**Found by** a model reviewing the fix of bug 10.

**How it showed.** All backend disks returned to snapshots, and every node restarted. The metadata servers waited, but the gateway answered `NoSuchBucket` for a bucket that was created after the snapshots.

**Cause.** Only a starting metadata server asked the witnesses. A new gateway has no observation, and decides about absent buckets and access keys from its map alone.

**Fix.** R32. A gateway uses its first map only after it has adopted the observations of the witnesses and metadata servers that answer, and has read the map again.

**Test.** `TestGatewayThatStartsOnARolledBackBackendUsesNoOldMap`.

**Cost.** A gateway's start takes up to 500 ms longer while one of those servers is silent.
