# Bug 360: the record of a former witness hid a rollback from a start

**Found by** an independent model, testing the fix of [bug 350](bug-350-commit-misses-a-list-of-witnesses.md).

**How it showed.** A sixth storage server was a witness while three of six backend servers were drained. The drains were canceled, the cluster restarted, and the backend later returned to snapshots. Of 32 acknowledged keys, 22 got 404, under a healthy status.

**Cause.** `Observation.Merge` prefers later boots, and also a later epoch, since a replica set that is created again restarts its boot IDs. But a set's epoch falls when its newest slots leave. Each observation then replaces the other, and the stale one came last.
The fix of bug 350 made a start read such records. A witness that was down for long has one too.

**The first version** (`c9aae6c`) merged the saved records in the order of their map versions. An independent model then got the same wrong answers without a former witness: a running metadata server that had not used the set since its restart overwrote the witnesses' records every second.

**Fix.** An observation also has `FirstEpoch`, the lowest epoch of its set's slots. Epochs decide only if that exceeds the other observation's `Epoch`, as it does for a set that was created again. Otherwise boot IDs decide, in either order.
The first script then reported the rollback in one run. The second, which had shown the bug in 3 of 10, did so in 12 of 12.

The field raises the protocol version to 7, and is part of format 5. Records of format 4 lack it, and keep the first version's rule and sort. `0c16f7b` compared only their boot IDs, and an independent model showed that a stale one then hid a rollback at the upgrade.

**The same mistake elsewhere.** A set that was created again with equal boot IDs kept the commit counts of its predecessor. The same rule ends that.

**Tests.** `TestMergeKeepsTheLaterObservationInEitherOrder` and `TestStartAdoptsTheLatestRecordInAnyOrderOfServers` fail without the fix.
