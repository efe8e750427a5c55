# Bug 1740: the loss of two storage hosts of four, or of one large zone, stops all writes

**Found by** an independent model, testing the fix of [bug 1310](bug-1310-unprotected-answers.md) on processes. No release has it.

**How it showed.** Eight storage servers ran on four hosts, and two particular hosts were killed. Every write then got 503, although two hosts had free space (P5).
The loss of one zone did the same, with six hosts in zones of four, one and one. c647f681 answered at once in both cases.

**Cause.** The six witnesses were spread two, two, one and one, or four, one and one. So one such fault silenced four, and a round needed three.

**Fix.** Two witnesses on different hosts are a quorum if the loss of two hosts, or of one zone, leaves exactly those. A check uses the same predicate, so it waits while both are silent.

| Option | Outcome |
|---|---|
| Any two hosts, if the list has at most four | Not built. A start would wait beside 13 pairs of servers, where the chosen rule adds one |
| Eight witnesses, two on each host | Not built. It changes the lists, and leaves the zones open |
| **The pair that remains** | Chosen. It needs no call or field |

**Cost.** [Bug 422](bug-422-start-beside-a-lost-host-and-a-dead-witness.md) grows by that pair, or by three pairs if one of four hosts has three witnesses. Clusters with five or more hosts in even zones are unchanged.

**Tests.** `TestWritesStayProtectedBesideTwoLostHostsOfFour` and `TestLossOfTwoHostsOrOneZoneBlocksNoWriteAndNoCheckMissesItsQuorum` failed before. Map 2 of `spec/reserve.pml` has such a pair.
