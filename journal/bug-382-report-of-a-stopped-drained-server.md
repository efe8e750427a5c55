# Bug 382: restored backend servers keep the report of a drained server that missed the restore

**Found by** an independent model, testing the fix of [bug 377](bug-377-accepted-loss-under-a-stale-layout.md), which caused it. Nothing is lost.

**How it shows.** One backend server is drained before a backup, and another after it. The first keeps running during the restore, against the procedure, and requests get 503.
On `15bf3d2`, stopping it and restarting the other roles ended that. After that fix the restored backend servers had to be restarted too, in 2 of 2 runs.

**Cause.** A server serves no slot that has moved in a layout which another server has reported, even after that one has fallen silent.

**Fix.** That of [bug 383](bug-383-restored-servers-adopt-a-drained-servers-layout.md): the reply of a server whose drain is complete is no report. On real processes all 32 objects were then read while that server still ran, in one run.

**Rejected.** A report could end with the silence of its server. That may be a current one which has crashed beside snapshots, and serving then is bug 377.

**Test.** `TestRestoredServersServeOnceADrainedOneThatMissedTheRestoreHasStopped`.
