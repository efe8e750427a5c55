# Bug 610: a recovery dates a disk by a refused start

**Trigger.** The backend disks return to snapshots. The cluster starts and refuses them, and the operator then runs `tenure recover`.

**Result.** The plan printed the time of each disk's newest file as its last write, and said that only later writes and those of the 10 s before are lost.
The refused start had written boots and probes, so a snapshot of any age looked seconds old.

**Fix.** The plan prints each disk's last map version, which only a controller advances, and no time. Neither a map nor a commit of the backend holds a calendar time.

**Test.** `TestRecoveryDescribesSnapshotsEquallyAfterARefusedStart`.
