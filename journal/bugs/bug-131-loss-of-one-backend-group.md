# Bug 131: after the loss of one group of backend servers was accepted, some shards never opened

**Found by** an independent model, attacking the fixes of bugs 10 to 15.

**How it showed.** With six backend servers, the disks of one group of three were rolled back, and an operator accepted the loss. 8 of 16 shards then stayed closed, and 49 of 100 objects from before the snapshot got 503.

**Cause.** The map, the logs and the index are in different replica sets. So the map named logs that the old set never had, or index values that the current one had deleted, and a missing value fails the open (R2).
The last disk of three has the same effect, since puts skip a replica that lags.

**Fix.** The map that accepts the loss marks every member and every shard's source (R32). Marked members end, and are sealed whatever their logs lack. A marked source is opened once from what remains, and the mark ends with
that shard's first checkpoint. So R2 holds again at the next takeover. The script then read 100 of 100 objects.

A metadata server's flag also takes effect after a loss that only backend servers have accepted, since no node can notice a gap before it opens a shard. The backend records which of those losses a map has given up, so a flag that stays in a unit acts once.

| Option | Verdict |
|---|---|
| Refuse the flag unless every set is behind | A cluster that has lost two disks of one set would stay down |
| Always open the newest manifest | After a rollback of all disks, that may be a replaced owner's, with writes that were never acknowledged |
| Keep entries that point into unlisted volumes | Their reads could only fail, and no command would remove them |
| Derive the mark from the shard's epoch | An owner that kept running would weaken R2 for a takeover months later |

**Tests.** `TestAcceptedLossGivesUpOnlyWhatTheBackendLacks` has all eight combinations of an old or current map, log and index. Also `TestAcceptedLossOpensShardsOverGaps`, the `TestOpenIncomplete` tests, two mutants, and on real processes
`TestAcceptLossOpensEveryShardAfterARollbackOfOneReplicaSet` and `TestMetadataServerAcceptsEachLossOfTheBackendOnce`.

**Cost.** After an accepted loss, each shard scans its index before it serves, and running metadata servers rejoin. Two fields of the map, and one backend partition.

**Limits.** Unflushed writes in a log that the surviving map does not name are given up. A gap in the newest map's records, or a shard that has runs but no manifest, still needs a restore.
