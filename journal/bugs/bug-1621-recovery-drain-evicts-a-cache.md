# Bug 1621: a recovery's drain of an unconfigured server evicts a cache at once

**Found by** an independent model, on processes of 9a5ebf16. No release has it: it came with the fixes of [bug 1437](bug-1437-recovery-waits-for-removed-servers.md) and [bug 1590](bug-1590-recovery-declares-unconfigured-servers-lost.md).

A cache filled 71% of three storage servers, and the recovering host's configuration lacked one of them. Within 8 s of the start, the other two disks were full, and eviction had begun. It removed 298 to 448 of 944 objects in three runs, and writes found no space.

With `--absent`, or with c647f681, nothing was evicted during `repair_delay`, in which the operator can correct the file. After that delay, the repair evicted 233 to 278 objects in three runs. A server that had been replaced by one of the same size caused no eviction on disks that were 80% full.

**Cause.** `Draft.AdoptStorageServers` drains a server that the configuration lacks. `repairPolicy.getRemainingDelay` gives a draining server no delay, and `diskLimit.applySurplus` makes room for all of a drain.

**Fix.** The recovery drains no server. One that the configuration lacks is absent like any other, so its repair waits for `repair_delay`. `AbsentBootID` already keeps it from being a witness, which was the reason for the drain.
A delay for draining servers with `AbsentBootID` lost: the map does not tell the recovery's drain from an operator's, which must not wait.

**Cost.** The status reports a server that was really removed as unreachable until the operator repeats its `tenure drain`, as the manual asks and as with c647f681.

**Test.** `TestRecoveryWithAnUnconfiguredServerEvictsNothing`.
