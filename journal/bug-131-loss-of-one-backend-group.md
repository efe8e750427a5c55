# Bug 131 (open): after the loss of one group of backend servers is accepted, some shards never open

**Found by** an independent model, attacking the fixes of bugs 10 to 15.

**How it shows.** With six backend servers, the disks of one group of three are rolled back. The metadata servers wait, and an operator accepts the loss. 8 of 16 shards then stay closed, and their keys get 503. No answer is wrong.

**Cause.** The map, the logs and the index are in different replica sets. So the map names logs that the old set never had, or that the current one has trimmed, and a missing value fails the open (R2).

**Why it is open.** It was found too late for a fix to be built and tested, and none was tried. Two were considered:

| Option | Problem |
|---|---|
| Refuse the flag unless every set is behind | The shards that can open would stay down too, and so would a cluster that has lost two disks of one set |
| Open a shard from the newest complete index that remains, or empty | It needs a new source of shards, and turns a missing value into "no such key", which R2 exists to prevent. It must apply only to the losses that were accepted |

**Remedy.** Restore a backup. The manual says so.

**Test.** `TestShardsOpenAfterTheLossOfTheirLogIsAccepted` is expected to fail, and so is `TestAcceptLossOpensEveryShardAfterARollbackOfOneReplicaSet` on real processes.
