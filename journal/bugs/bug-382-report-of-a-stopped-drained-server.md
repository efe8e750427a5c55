# Bug 382: restored backend servers keep the report of a drained server that missed the restore

**Found by** an independent model, testing the fix of [bug 377](bug-377-accepted-loss-under-a-stale-layout.md), which caused it. Nothing is lost.

**How it shows.** One backend server is drained before a backup, and another after it. The first keeps running during the restore, against the procedure, and requests get 503.
On `15bf3d2`, stopping it and restarting the other roles ended that. Now the restored backend servers must be restarted too, in 2 of 2 runs.

**Cause.** A server serves no slot that has moved in a layout which another server has reported, even after that one has fallen silent.

**Why it stays.** The silent server may instead be a current one that has crashed beside snapshots. Serving then is bug 377, which loses writes, as `TestSnapshotsOfDrainedServersServeNothingUntilTheOthersAreRestoredToo` checks.
Disregarding the reports of servers without slots ended it, as part of a change that was reverted: see bug 383.

**What holds.** The status now names the reporting server and the remedy.

**Test.** `TestRestoredServersServeOnceADrainedOneThatMissedTheRestoreHasStopped` is expected to fail. It also checks that message and the remedy.

**Closed by [the explicit restore](../explicit-restore.md),** which supersedes the open cases and expected failures above. The drained server has the earlier cluster ID, so no restored server hears its report: `TestRestoreIgnoresADrainedServerThatKeepsRunning`. The plan also refuses while that server answers.
After an undeclared revert its report is true evidence of a rollback, so the refusal stays.
