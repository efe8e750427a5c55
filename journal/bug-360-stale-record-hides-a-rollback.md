# Bug 360: the record of a former witness hid a rollback from a start

**Found by** an independent model, testing the fix of [bug 350](bug-350-commit-misses-a-list-of-witnesses.md).

**How it showed.** A sixth storage server was a witness while three of six backend servers were drained. The drains were canceled, the cluster restarted, and the backend later returned to snapshots. Of 32 acknowledged keys, 22 got 404, under a healthy status.

**Cause.** `Observation.Merge` prefers later boots, and also a later epoch, since a replica set that is created again restarts its boot IDs. But a set's epoch falls when its newest slots leave. Each observation then replaces the other, and the stale one came last.
The fix of bug 350 made a start read such records. A witness that was down for long has one too.

**Fix.** A start merges the saved records in the order of their map versions, and those of running metadata servers last.

**The same mistake elsewhere.** A running server checks a new boot against each saved record separately. A client merges its own observations last, and a restarted witness the received ones. `Merge` itself still depends on the order.

**Test.** `TestStartAdoptsTheLatestRecordInAnyOrderOfServers` fails without the fix.
