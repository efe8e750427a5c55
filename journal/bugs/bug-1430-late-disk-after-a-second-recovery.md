# Bug 1430: an absent storage disk cannot return after a second recovery

**Found by** an independent model, on processes of c647f681.

`tenure recover --absent` omitted two storage servers. A backend disk was missing at the first start, so the recovery was repeated, as the status advises. When the two disks returned, `recover apply` skipped them and exited with 0, and both servers refused their directories. A third recovery was refused for their different cluster IDs. Objects with both copies on those disks stayed unavailable. With one recovery, both disks were admitted.

**Cause.** `Plan.includesDirectory` admits an absent disk only if it has the cluster ID directly before the plan. The command reports no directory that it skips. By reading, the same holds for a directory that `tenure restore --absent` has omitted.

**Fix.** A recovery stores in each directory the cluster IDs that it and the recoveries before it have continued, and admits an absent storage disk of any of them. The command names each storage directory that it omits. Comparing only the base ID and the creation ID lost: a restored copy has the same ones, and other data under the same volume IDs. For that reason a directory from before a restore is still omitted.

**Cost.** One small file, `recovery-ids`, which earlier releases ignore. Their recoveries have left none, so a disk that has missed two of those stays omitted.

**Test.** `TestAbsentStorageDiskIsAdmittedAfterASecondRecovery`, and `TestRecoveryAdmitsNoDiskFromBeforeARestore` for the limit.
