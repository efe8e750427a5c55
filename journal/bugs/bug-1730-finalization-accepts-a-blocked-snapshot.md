# Bug 1730: a finalization lets a snapshot catch up without an acknowledged write

**Found by** an independent model, testing the fix of [bug 1530](bug-1530-corrupt-unacknowledged-batch-blocks-a-start.md) on real processes. That fix causes it, and no release has it.

**How it showed.** The cluster ran this release at cluster version 12, and had the disks of [bug 1308](bug-1308-corrupt-value-removed-beside-a-snapshot.md): a protected create was corrupt on one backend disk, and its other disk was a snapshot.
Both peers waited at 767 of 768 groups. After `tenure upgrade finalize` the cluster was healthy within 10 s, the key got 404, and a second create succeeded, in 2 of 2 runs.
It got 503 if the finalization preceded the faults, and before that fix.

**Cause.** Under version 12 no observation is provisional, so the groups that did serve had superseded the one that refuses the snapshot.
`selectDamagedSource` tested the version at the time of the omission, although what matters is the version of every catch-up since the write.

**Fix.** A disk stores that it has been caught up under version 13 (`Membership.PermitsOmission`), and only then omits a corrupt value.
A snapshot with that flag lacks only writes from after the finalization, whose observations no incomplete catch-up supersedes. `spec/catchup.pml` has the rule under `UPGRADE`.

| Option that lost | Why |
|---|---|
| Require version 13 since the start of the process | A restart after the finalization would lose the write |
| Refuse the finalization while a backend server catches up | `--absent` skips that check, and safety would depend on a command |

**Cost.** One write for each replica set at the finalization, and 17 bytes in a heartbeat. A finalization does not end a catch-up that bug 1530 has blocked under version 12.

**Test.** `TestCorruptValueBesideASnapshotStaysAfterAFinalization`, with a mutant, and `TestCorruptValueOfAFailedPutBlocksNoCatchUpAfterAFinalization`.
An empty disk lacks the flag too, so the mutant of the rule for incomplete disks now needs an old one: `TestUnobservedCorruptValueStaysBesideAnOldDisk`.
