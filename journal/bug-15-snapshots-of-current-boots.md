# Bug 15: two snapshots of the current boots lose acknowledged writes (narrowed, still open)

**Found by** an independent model, testing disk faults.

**How it showed.** Two backend servers acknowledged 20 creates while the third was paused. After a power loss both returned on snapshots from just before. The keys got 404 under a healthy status.

**Cause.** Both disks that held the writes are gone. Only a storage server's map version, recorded about every 10 s, could expose that.

**What changed.** Every node that keeps running now notices exactly (bug 10), a running third server notices within a heartbeat, and the witnesses of bug 13 record the commit counts.
The cluster then answers 503, and the status names the rollback.

The witnesses first learned once a second, and dropped a report that followed a save by less than 0.5 s. Now a metadata server reports every 100 ms while it receives writes, and a witness stores each report within 200 ms.
Above ten metadata servers the interval is 10 ms for each.

**What remains.** If every metadata server restarts too, and the snapshots are from the last 0.3 s before that, or no witness answers, no remaining disk knows of the writes. The original script is such a case, and still shows the bug.
Closing it needs a third synced write before each acknowledgement, after the commit. On the third replica that would stop writes whenever a machine is down. On a witness it would add a sync to every write, and still fail when that witness is down.

**Tests.** `TestWitnessStoresEachWritePromptly`, `TestWitnessExposesSnapshotsOfTheCurrentBoots` and `TestRunningPeerExposesTwoSnapshotsOfTheCurrentBoots`. `TestSnapshotsFromTheLastSecondBeforeAPowerLossAreRefused` is marked as expected to fail.

**Cost.** That of bug 13. Under writes, each metadata server makes up to 50 small calls a second instead of 5, and each witness up to five saves instead of two. The effect on speed was not measured.
