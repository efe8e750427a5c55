# Bug 1430: an absent storage disk cannot return after a second recovery (open)

**Found by** an independent model, on processes of c647f681.

`tenure recover --absent` omitted two storage servers. A backend disk was missing at the first start, so the recovery was repeated, as the status advises. When the two disks returned, `recover apply` skipped them and exited with 0, and both servers refused their directories. A third recovery was refused for their different cluster IDs. Objects with both copies on those disks stayed unavailable. With one recovery, both disks were admitted.

**Cause.** `Plan.includesDirectory` admits an absent disk only if it has the cluster ID directly before the plan. The command reports no directory that it skips. By reading, the same holds for a directory that `tenure restore --absent` has omitted.

**Test.** `TestAbsentStorageDiskIsAdmittedAfterASecondRecovery` is expected to fail.
