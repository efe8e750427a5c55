# Bug 1545: the only disk that has started after a recovery cannot return after the next

**Found by** an independent model, on processes of 87972f03.

After a recovery, only one host started, and then failed. The next recovery named its servers as absent. When its storage disk returned, `tenure recover apply` omitted it. It is admitted if any remaining disk has started too.

**Cause.** No remaining directory has run under the first recovery's cluster ID, so `Plan.resolveStamps` counts them toward the original cluster, and that ID is no predecessor.

**Fix.** Admitting the disk alone would be wrong. The remaining directories may be snapshots from before their first start, and the absent disk then has volumes whose IDs the second recovery allocates again.
So each recovery stores in every directory the position at which its maps begin (`datadir.Ancestry`). The next one continues beyond that, and counts the earlier ID as a predecessor, whether or not a node has started.
That also keeps the IDs apart if the remaining disks have started, but have recorded no map yet.

| Option that lost | Why |
|---|---|
| Admit the disk only if it has not used the first recovery's map | It locks out the disks that do hold new volumes |
| Skip one margin for each predecessor | The 32-bit IDs would last for 90 recoveries instead of 4,000 |

**Cost.** One small file, from cluster version 13. A recovery that is repeated without a start now uses up its own 2²⁰ IDs.

**Test.** `TestOnlyStorageDiskThatHasStartedIsAdmittedAfterASecondRecovery`, and `TestRepeatedRecoverySkipsTheIDsOfOneThatHasNotStarted`.
