# Bug 344: a start ignored a witness that the rolled-back map listed as failed

**Found by** an independent model, running `test/identity` under CPU load.

**How it showed.** `TestMetadataServerThatStartsBeforeMostWitnessesUsesNoOldBackend` got 404 for an acknowledged key in about 4 of 76 runs.

**Cause.** Since bug 171, a server that is `Failed` and has no volume is no witness. In the instrumented run, a slow start had marked a new, running server so, after 1.06 s. That had two effects.
Commits omitted the server. And a start on that map neither asked nor counted it, although the map was a snapshot, and later writes may have used the server. So one of two witnesses sufficed: the one that had been down during the writes.

**Fix.** R32, with no change of a schema.

- A server stays a witness until its `Downtime` reaches `repair_delay`. The controller publishes that moment, since the map's time advances only in steps.
- A start also asks the omitted servers, and needs a quorum of the list that includes them, as before the exception. That is waived only if every witness that has not failed, or has volumes, answers.

| Option | Verdict |
|---|---|
| Only the delay | Misses a server that returns after its repair, which the new test on real processes shows |
| Only the rule for the start | Commits would still omit a running server, whose answer would then confirm the snapshots |
| No exception | Three dead and repaired servers of five would block every start (bug 171) |

**What remains.** A start is wrong if the omitted servers returned after the snapshot and are down again, and none of the other witnesses, which all answer, has recorded the write. Those disks equal the disks of a cluster whose repaired servers never returned. This is part of bug 15's remainder.

**Tests.** `TestMetadataServerWaitsForAWitnessThatReturnedAfterItsRepair` got 404 in 3 of 3 runs on real processes before the fix.
`TestFailedServerWithoutVolumesGetsCommitsUntilTheRepairDelay` and `TestStartCountsFailedServersThatMayHaveReturned` each catch a mutant that removes one half of the fix.

**Cost.** Each failure that lasts for `repair_delay` commits one more map. A start may wait for the timeout of a call to a dead server, 500 ms.
If no metadata server runs, and a witness is down, repaired servers count as missing until they are drained. With three storage servers, one repaired and another down, the start waits for either, or for `--accept-loss`.
