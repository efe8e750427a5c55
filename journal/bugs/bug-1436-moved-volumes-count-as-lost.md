# Bug 1436: after a recovery, `fsck` counts the objects of moved volumes as lost

**Found by** an independent model, on processes of c647f681.

The backend snapshots preceded a drain, so the recovered map listed emptied servers. `tenure status --wait` exited with 0 while 88 of 100 objects got 503. `fsck` exited with 4 and counted them as lost, and the status then advised overwriting or deleting them. Running servers held two copies of each, and all were readable after the handover, which took 40 s for 30 MB at a `repair_rate` of 1 MiB.

**Cause.** An emptied replica reports that it has caught up, and no problem of the status uses `HandoverCount`. `fsck` asks only the listed replicas, and waits for handovers only with `--delete-lost`. See also bug 1439.

**Fix.** That of [bug 1439](bug-1439-moved-volumes-are-marked-as-lost.md): the map lists the holders, so the objects are served at once. Reporting the handovers in the status and in fsck lost, since the objects would stay unavailable for hours.

**Test.** `TestFsckAfterARecoveryCountsNoMovedPieceAsLost`. It no longer waits for a handover, since none happens.
