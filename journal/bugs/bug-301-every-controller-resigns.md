# Bug 301: a cluster at new addresses kept no controller while the old addresses were silent

**Found by** an independent model, testing backup and restore. `7f9a478` and `0afbe3f` recover from the same steps.

**How it showed.** After a restore at new addresses, with the old ones dropping packets, each controller resigned about 10 ms after its election. No storage server registered, and every request got 503.
`tenure up`, Ctrl-C and `tenure up --gateways 3` did the same, since the stored addresses had become monitoring ports.

**Cause.** The controller took a storage server for relayed if it was not yet down, and direct calls to it had failed for 4 s. The first fact belongs to the term, and the second to the process, whose witness check
had already called the old addresses. So in a new term every silent server counted as relayed. A first election within those 4 s escaped.

**Fix.** A storage server counts as relayed only while a relay reaches it.

**The other reasons to resign.** Each was read for a state in which it holds for every candidate. The figures are from the simulator, with three metadata servers, for 60 s of a lasting fault.

| Reason | Result |
|---|---|
| Most members are unreachable | The same mistake: failed probes outlive a term. If two servers accepted no calls, or no relay connected the three, there were 28 to 75 elections, and the cluster time advanced by at most 8 s. Fixed, see below |
| Most members cannot call the controller | It holds for every candidate only in a ring of one-way cuts that no relay bridges. Not tested, and not changed |
| Most storage servers send heartbeats and answer no poll | The evidence belongs to the term. The role moves about every 8 s, and the cluster time advances by 46 s. Not changed |
| The controller drains, stops or is slow | The successor is eligible, and `recordHandover` ends a repetition |

A server that resigned as cut off campaigns last for 30 s. If it is elected in that time after a resignation, and gateways reach it, it now ignores the members that have been unreachable since the start of its term.
In the same faults the cluster time then advances by 44 to 54 s, with 5 to 25 elections. Where two servers accepted no calls, the third got all shards in 6 of 6 runs, and before in 1 of 2.
The exception ends with the 30 s, since a server on the smaller side of a partition can also win an election by chance.

**Tests.** `TestClusterStartsAtNewAddressesWhileTheOldOnesAreSilent` runs real processes, and failed in 5 of 5 runs before the fix. It starts the storage servers late: without that it failed in only 2 of 5.
`TestSilentStorageServerIsNoReasonToResign` and two cases of `TestControllerLastsWhileEveryCandidateIsCutOff` failed too. On real processes the restore is healthy after 10 s, and the second `tenure up` is ready after 9 s.

**Left.** A controller that reaches a minority of the members seals none for failed probes. So if two of three metadata servers reach only the backend, their shards can stay unavailable, as in 1 of 3 runs. That is [bug 336](bug-336-majority-that-reaches-only-the-backend.md).
[Bug 331](bug-331-cut-off-controller-after-a-partial-heal.md) has since shortened the exception to 6 s.

**Cost.** None without a fault. A cut-off server that wins an election by chance can keep the role for the rest of its 30 s, where it resigned at once.
