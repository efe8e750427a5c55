# Bug 15: two snapshots of the current boots lose acknowledged writes (fixed unless the witnesses fail too)

**Found by** an independent model, testing disk faults.

**How it showed.** Two backend servers acknowledged 20 creates while the third was paused. After a power loss both returned on snapshots from just before. The keys got 404 under a healthy status.

**Cause.** Both disks that held the writes are gone. Only a storage server's map version, recorded about every 10 s, could expose that.

**Fix.** R32. Every node that keeps running notices exactly (bug 10), and a running third server within a heartbeat. For a restart of all, an owner or the controller answers a commit only after most witnesses (bug 13) have synced its commit counts,
and a starting metadata server hears at least half of them (bug 171). The cluster then answers 503, and the status names the rollback. The lease, later batches and reads of other keys do not wait for the witnesses.
A witness overwrites two files in turn, so a save is one synced write, which concurrent calls share. A first version could not read format 4's single file (`TestWitnessRecordOfFormat4IsReadUntilItIsReplaced`).

| Attempt or option | Verdict |
|---|---|
| Report once a second | Built first. It missed snapshots of the last 1.2 s |
| Report every 100 ms during writes | Built second. It missed those of the last 0.3 s: 4 of 4 runs of the original case, against 0 of 4 now. Any report after the answer leaves a window |
| Tell the witnesses in parallel with the put | After an ordinary power loss they could be ahead of the backend, which looks like a rollback |
| Await the third backend replica | Stops writes whenever a machine is down, and fails when all three disks are rolled back |
| Await the witnesses without a limit | One stalled disk of two would stop deletes and takeovers, against P5 |

**Running metadata servers.** A review of the argument below found that it covers only starts. A running server accepted a new boot however many witnesses were silent, and asked no other metadata server.
On real processes, one of two metadata servers was paused while the snapshots were taken and 12 deletes were acknowledged. In each of these cases all 12 objects existed again, and the current disks then answered nothing either. Each ran once before and once after its fix:

| Case | Fix |
|---|---|
| Backend and storage return to snapshots, and both metadata servers keep running | The check of a new boot also asks up to five other members |
| The other metadata server and all storage servers stay down | That check needs as many witnesses as a start. A server for which most witnesses have never recorded is exempt, or `--accept-loss` could not start it |
| The other metadata server restarts before any storage server | A running server replaces the witnesses at a start only if it has used the boots from which the map was read |

All three now wait, and answer correctly on the current disks. `TestRunningMemberExposesSnapshotsToAnIdleOne`, `TestRunningClientUsesNoNewBootWhileMostWitnessesAreDown` and `TestRunningMetadataServerConfirmsOnlyTheBootsThatItHasUsed` each have a mutant.
The cost is availability: while most witnesses are down on two or more hosts, a restart of two backend servers stops their slots until the witnesses return. If those are lost, or return at new addresses, the metadata servers must be restarted.
Asking every member was rejected, since the calls would grow with the square of their number.

**What remains.** A rollback of two or three backend disks is missed only if no metadata server that is asked has seen a later commit, and no storage disk that answers has recorded a later commit. That takes one of these as well:

- The witnesses that recorded the commit are down at the start. They are at most half, or share a host, only if the others were down or took over 250 ms at the commit, or storage has two hosts.
- Their disks were emptied or rolled back too. With all disks that is a restore.
- The operator waives them.

**Why that cannot be fixed.** The disks that answer are then, byte for byte, those of a cluster that never received the write and has lost one host or one disk. P5 requires that cluster to serve, and no process can tell the two apart.
Refusing the write instead would make a delete, or a takeover, fail while one of two storage hosts is down. All cases exceed the assumption that one disk at a time is lost or rolled back.

A witness that returns after that start [reports the loss](../rollback-evidence.md#a-returning-witness), which cannot prevent the wrong answers before it. The manual states this as a limit of the fault model. Bug 271 was another remainder.

**Tests.** `TestSnapshotsFromTheLastSecondBeforeAPowerLossLoseNoWrite` and `TestSnapshotsFromJustBeforeTheCreationOfABucketAreRefused` on real processes, `TestWitnessStoresEachCommitBeforeItsAnswerUnlessItsDiskStalls`,
`TestOnlyTheAnswersOfABatchWaitForItsWitnesses` and `TestRunningPeerExposesTwoSnapshotsOfTheCurrentBoots`. `TestOnlyWitnessOfAWriteReportsItsLossWhenItReturns` runs the remainder.

**Cost.** Each answer to a write waits for one more call and sync. These are three alternating runs of 4 s with a first version of the fix, with all servers on three cores that other work shared:

| Figure | Before | After |
|---|---|---|
| One client's create, median in ms | 2.1, 1.8, 2.2 | 3.3, 2.3, 2.6 |
| Replaces/s of one key | 265, 485, 338 | 260, 390, 349 |
| CPU for each of 4,000 writes/s, in µs | 407, 412, 363 | 258 (in a stall), 544, 539 |

On an idle machine with four cores for the servers, the median at 16,000 writes/s rose from 6-9 ms to 16-17, and the peak rate fell by 15%: see [log copies](../log-copies.md), which replaced this wait.

Each witness gets one small call for each commit of each owner. That cost grows with the owners, and was not measured on separate machines. An independent model ran closed loops of 4 s with five storage servers, and all processes on four shared cores and one disk.
Between `8171fc8` and `cfc3d9e`, which include other fixes, creates/s fell from 11,800 and 12,700 to 8,300 and 8,500 with 3 metadata servers, and from 4,800 to 5,000 to between 1,300 and 1,900 with 24.
With 24, this fix alone took them from 8,675, 6,681 and 4,595 to 2,735, 2,144 and 1,779. With 10% of the packets to the storage servers lost, the median was 319 ms against 22.
Calling only a majority, or holding the next batch until a round ends, might lower that. Neither was tried.

**A further case, fixed.** A metadata server for which most witnesses had never recorded checked new boots without their quorum, since an operator may have started it with `--accept-loss`. One that started without that flag while they were down was exempt too.
An independent model rolled the backend back under such a server, and 16 acknowledged keys got 404 and were created again, in 3 of 3 runs. The exemption is deleted, and [a waiver](../rollback-evidence.md#the-waiver) replaces it. `TestClientThatStartedWithoutMostWitnessesUsesNoSnapshots` failed before, on both models: the read of an acknowledged key succeeded on the snapshots.
