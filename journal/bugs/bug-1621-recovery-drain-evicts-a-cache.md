# Bug 1621: a recovery's drain of an unconfigured server evicts a cache at once (open)

**Found by** an independent model, on processes of 9a5ebf16. No release has it: it came with the fixes of [bug 1437](bug-1437-recovery-waits-for-removed-servers.md) and [bug 1590](bug-1590-recovery-declares-unconfigured-servers-lost.md).

A cache filled 71% of three storage servers, and the recovering host's configuration lacked one of them. Within 8 s of the start, the other two disks were full, and eviction had begun. It removed 298 to 448 of 944 objects in three runs, and writes found no space.

With `--absent`, or with c647f681, nothing was evicted during `repair_delay`, in which the operator can correct the file. After that delay, the repair evicted 233 to 278 objects in three runs. A server that had been replaced by one of the same size caused no eviction on disks that were 80% full.

**Cause.** `Draft.AdoptStorageServers` drains a server that the configuration lacks. `repairPolicy.getRemainingDelay` gives a draining server no delay, and `diskLimit.applySurplus` makes room for all of a drain.

**Why it is open.** The map does not tell that drain from an operator's, for which both are right. A fix could treat a draining server with `AbsentBootID` as failed until `repair_delay` has passed, which also delays the second copies after a real removal.

**Test.** `TestRecoveryWithAnUnconfiguredServerEvictsNothing` is expected to fail.
