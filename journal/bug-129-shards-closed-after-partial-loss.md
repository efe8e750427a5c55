# Bug 129: after an accepted loss, shards with an incomplete log or index stay closed (open)

**Found by** an independent model, attacking the fixes of bugs 10 to 15.

**How it shows.** Of six backend servers, one replica set returns to snapshots. After `--accept-loss`, 8 of 16 shards never open, and 49 of 100 older objects get 503. By the code, the same follows when the
only remaining disk of a set lacks a batch in the middle of a log. Nothing is answered wrongly.

**Cause.** The map, a log and an index can be in different replica sets, so they are then from different instants. A missing referenced value is always an error (R2), also after an accepted loss.

**Why it stays.** It was found too late for a safe fix, and none was built. A shard would have to open from the newest complete manifest in its partition, only with the operator's consent, and a mistake
there would turn errors into silent losses. Refusing the flag instead would leave an operator without a backup unable to read the other shards. The manual now says to restore a backup in this case.

**Test.** `TestAcceptLossOpensEveryShardAfterARollbackOfOneReplicaSet` is marked as expected to fail.
