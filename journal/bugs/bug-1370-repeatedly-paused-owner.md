# Bug 1370: an owner that is paused again and again keeps its shards

**Found by** an independent model at c647f681, on processes.

One metadata server alternated between pauses of 1.4 s and runs of about 10 ms. Requests took 11 to 24 s in five of five runs, against 2.2 s for one continuous pause.

**Cause.** One new batch and one answered probe reset the age of a lease (`Table.recordRenewal`). Both fit into one run, whereas a write needs several.
The controller marks the owner as slow after about 6 s, and asks for a release. That needs two flushes and several commits from the same process, and has no deadline.

**Fix.** An observer adds up the time between lists in which a member has neither renewed its lease nor answered an overdue probe. Three lists in sequence without that reset the sum.
At 2.5 s the member is `stalling`, and is sealed, or replaced as the controller. So that no cascade starts, it must have clients, the observer and most other members must be steady, and the limit of early seals applies.
Its next incarnation is on probation, and gets no shards while the pauses continue.

| Option | Outcome |
|---|---|
| A deadline for the release of a slow member | Not built. It would start after 6 s, a healthy release can exceed a lease, and a controller would have to apply it to itself |
| Less credit for a renewal | Not built. It would also expire members behind a slow backend, and bring back [bug 61](bug-61-lease-expires-without-fault.md) |
| The sum, for every member | It sealed an idle, throttled member six times in `TestThrottledMemberKeepsItsLease`, with no gain for any request |
| **The sum, for a member with clients** | Chosen |

**Result.** On processes, 26 rounds with runs of 10 to 460 ms had a longest request of 3.4 s, and 26 with the final code one of 3.2 s.

**Cost.** An owner that runs for up to about 0.5 s between pauses of 1.4 s is sealed too, although its requests wait no longer than one pause. If half of the members stall, none is sealed for it.

**Tests.** `TestOwnerThatIsPausedRepeatedlyKeepsP5` failed in 15 of 15 seeds. It now also pauses the controller, for 0.7 to 1.7 s, and the longest write of 90 runs took 4.2 s.
`TestOwnerThatWorksBetweenItsPausesIsNotSealed` is its counterpart.
