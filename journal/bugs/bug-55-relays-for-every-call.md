# Bug 55: one cut link, or a cut between two roles, stopped keys for as long as it lasted

**Found by** three independent models, testing the core, collection and partitions.

**How it showed.**

- With two metadata servers, a cut between their hosts stopped every key through one gateway, whose `/readyz` stayed 200.
- With storage on two hosts, a cut between them stopped all writes once the open volumes were full.
- With one metadata server cut from the others, `key delete`, `rule set` and DeleteBucket failed.
- A cut between all storage servers and all metadata servers stopped patches, and one between storage and backend servers stopped new volumes.

**Cause.** There were three lists of relays: metadata servers, storage servers, and both. In each case the list held only servers on the caller's own side. Storage servers read the map only from the backend.

**Fix.**

- Every call that is safe to repeat uses one list, of metadata and storage servers. `docs/architecture.md` lists the calls. Backend servers are tried from the third round of a search on, so that ordinary cuts put no bodies on their one loop.
- Storage servers read the map through metadata servers, as gateways do.
- A gateway fails `/readyz` once it has reached neither the controller nor an owner for 4 s of cluster time. Only a running controller advances that, so a takeover or the loss of all owners leaves every gateway ready.

**What the test found besides.** 22 of its 43 cuts failed before the fix, and 7 after the lists alone had been merged.

- A storage server that restarted behind a cut link never caught up, since seals and copies had no relay. They now have one.
- Two metadata servers at the ends of a cut link replaced each other as the controller about once a second, for the whole cut. Each term was shorter than a step of cluster time, so that stood still, and quotas and collection stopped.
  A controller whose predecessor resigned now keeps its role for a cut that it has had from the start and that a relay bridges.
  Not resigning at all behind a relayed cut was rejected: the controller moves shards only to servers that it reaches directly, so one that reaches them is better.

**What a tester found afterwards.** Repair and drains still stopped behind a cut link to the controller: 197 of 600 objects kept one copy. The repairer had the relay, but still omitted every relayed server as a target.
It now omits only those whose last poll failed, and the test drains each server behind each cut, which 13 cases failed. A rebalance still waits for the link, since nothing depends on it.

**Tests.** `TestClusterWorksBehindEachLastingCut` (each link and direction of four layouts, and seven cuts between roles), `TestGatewayThatReachesNoOwnerIsNotReady` and `TestGatewaysStayReadyWhileEveryOwnerFails`.
`TestBodySurvivesAnUnknownOutcome` had relied on a missing relay to lose a reply, and now cuts that too. The four scripts that showed the bug on real processes pass.

**Left.** Calls between backend servers have no relay. Behind a cut between two of them the other quorums answer, but a slot's move or a restarted server's catch-up waits for the link.

**Cost.** None without a fault. The controller and its two standbys now also search for a relay to a dead member.
