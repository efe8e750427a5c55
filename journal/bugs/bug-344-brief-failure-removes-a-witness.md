# Bug 344: a start ignored a witness that the rolled-back map listed as failed

**Found by** an independent model, running `test/identity` under CPU load.

**How it showed.** `TestMetadataServerThatStartsBeforeMostWitnessesUsesNoOldBackend` got 404 for an acknowledged key in about 4 of 76 runs.

**Cause.** Since bug 171, a server that is `Failed` and has no volume is no witness. In the instrumented run, a slow start had marked a new, running server so, after 1.06 s. That had two effects.
Commits omitted the server. And a start on that map neither asked nor counted it, although the map was a snapshot, and later writes may have used the server. So one of two witnesses sufficed: the one that had been down during the writes.

**Fix.** R32, with no change of a schema.

- A server stays a witness until its `Downtime` reaches `repair_delay`. The controller publishes that moment, since the map's time advances only in steps.
- A start needs a quorum of the witnesses both with and without the servers that have failed for less than that. It also asks the repaired ones.

**The first version** (`a3f13b2`) also needed a quorum of a list with the repaired servers, and none of the list without the failed ones. An independent model showed three regressions on real processes:

| Regression | Result |
|---|---|
| Two failed servers that had recorded nothing formed the quorum of four, and an acknowledged key got 404 | Fixed by the second quorum |
| After one repair, the loss of one host kept a metadata server from starting, which breaks P5 within its assumptions | Fixed: repaired servers are asked, and never awaited |
| After `repair_delay` was raised in a full stop, repaired servers were awaited again, since the map holds the earlier delay as their downtime | Open, as part of bug 274. A mark in the map could replace the comparison |

**What remains.** An independent model showed each of these on real processes. The first is part of bug 15's remainder, since every witness of the write is down.

- A repaired server returned after the snapshot, and the witnesses that answer have missed the write. Those disks equal the disks of a cluster whose repaired server never returned, which must start.
- Three of seven servers have failed for less than `repair_delay`, and hold no volume. Only two running servers then record commits, and the other two satisfy the second quorum. This fix caused that case, which was later fixed as [bug 350](bug-350-commit-misses-a-list-of-witnesses.md).
- One such server and a lost host keep a metadata server from starting, as part of bug 274. That state equals the one in which this bug showed. Only a controller publishes the downtime, so the wait does not end with the delay.

**Tests.** `TestFailedServerWithoutVolumesGetsCommitsUntilTheRepairDelay` and `TestStartCountsFailedServersThatMayHaveReturned` catch mutants that remove the delay or either quorum. `TestMetadataServerAsksAWitnessThatReturnedAfterItsRepair` fails on real processes if repaired servers are not asked.
`TestSnapshotsAreRefusedWhileARepairedWitnessOfAWriteIsDown` and `TestStartAfterALongerRepairDelayDoesNotWaitForRepairedServers` were expected to fail. The first case is a [limit of the fault model](../../docs/guarantees.md#beyond-the-fault-model) since `c0ec8e95`, and a waiver ends the second.
`TestRepairedWitnessOfAWriteReportsItsLossWhenItReturns` and `TestStartAfterALongerRepairDelayNamesAWaiverOfRepairedServers` replace them.

**Cost.** Each failure that lasts for `repair_delay` commits one more map. A start may wait for the timeout of a call to a dead server, 500 ms.
