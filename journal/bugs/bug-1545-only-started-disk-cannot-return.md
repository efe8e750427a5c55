# Bug 1545: the only disk that has started after a recovery cannot return after the next (open)

**Found by** an independent model, on processes of 87972f03.

After a recovery, only one host started, and then failed. The next recovery named its servers as absent. When its storage disk returned, `tenure recover apply` omitted it. It is admitted if any remaining disk has started too.

**Cause.** No remaining directory has run under the first recovery's cluster ID, so `Plan.resolveStamps` counts them toward the original cluster, and that ID is no predecessor.

**Why it is open.** The remaining directories may be snapshots from before their first start. The absent disk then has volumes whose IDs the second recovery allocates again. A fix must show that the disk has never used the first recovery's map.

**Test.** `TestOnlyStorageDiskThatHasStartedIsAdmittedAfterASecondRecovery` is expected to fail.
