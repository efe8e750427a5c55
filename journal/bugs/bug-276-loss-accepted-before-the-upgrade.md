# Bug 276: bug 273 survives an upgrade from `0afbe3f` (open)

**Found by** an independent model, attacking the fix of bug 273. Only a loss that was accepted on commit `0afbe3f` causes it, since the earlier releases have no witnesses.

**How it shows.** On that commit, the backend disks return to snapshots from before a backend drain or expansion, and the loss is accepted. After the upgrade that change is repeated, and all nodes refuse the backend as rolled back.
Nothing is lost, and a second `--accept-loss` ends the outage. With that commit's binary and a drain, it showed in 2 of 2 runs on real processes, and not in a run without the rollback.

**Cause.** The fix of bug 273 gives up the abandoned replica sets while it commits a loss, which `0afbe3f` had already done without them. Its metadata server also sent their observations to the witnesses again, so the records have positions of the present history.

**Why it is open.** An observation does not say whether it precedes the accepted loss. These options were rejected from reading the code:

| Option | Verdict |
|---|---|
| At a start without the flag, give up the observed sets of later epochs if the map has `LossAcceptedAt` | A second rollback leaves the same observations, and so does a current set if the starting server's layout is stale. Its rollback would then be accepted without an operator, against R32 |
| Adopt no such observation from a record of format 4 | Discards the same evidence |
| Let a set take the highest loss count of any source of its slots | A move would also accept a rollback of the target set |

**Workaround.** The upgrade steps restart one metadata server with `--accept-loss`. `0afbe3f` did not record its loss counts in the partition `losses`, so the flag commits the loss again, now with the abandoned sets.
With that commit's binary, the repeated drain then succeeded in 3 of 3 runs. If that commit raised no loss count, the flag takes effect only once the nodes refuse the backend.

**Tests.** `TestBackendDrainIsRepeatedAfterALossThatFormat4Accepted`, which is expected to fail, and `TestAcceptLossAfterTheUpgradeCoversTheReplicaSetsThatFormat4Left`. Both run real processes of the current binary, and edit the witnesses' records and the partition `losses` to be as that commit left them.

## Remedy

One `tenure recover`, before or after the refusal, ends it for good. Its layout has epochs above those of every stored observation, so none of them applies to any replica set again: see [explicit recovery](../explicit-recovery.md).
`TestRecoveryEndsTheRefusalAfterALossThatFormat4Accepted` and `TestRecoveryAfterTheUpgradeCoversTheReplicaSetsThatFormat4Left` replace the two tests above.

**Listed again.** The recovery needs an operator. The subtest "without a recovery" of the first of those tests is expected to fail. That test waits for the refusal, so a fix must replace the wait by a write.
