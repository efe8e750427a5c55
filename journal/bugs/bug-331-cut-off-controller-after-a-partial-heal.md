# Bug 331: after a partial heal, a controller that nobody could call kept its role

**Found by** an independent model, testing the fix of [bug 301](bug-301-every-controller-resigns.md).

**How it showed.** Three hosts, each with a gateway and a metadata server, accepted no connections and could dial only the storage and backend hosts. After 12 s, all but the controller's host healed.
Keys then stayed unavailable through every gateway until that host healed too, in 5 of 5 trials. Before `e41c7b2` it took a chance election, in 1 of 5. Nothing was lost.

**Causes and fixes.** Three mechanisms each kept such a controller.

| Cause | Fix |
|---|---|
| A controller keeps its role for an inherited cut that a relay bridges. The relay carried only its own calls, and the members' report that they cannot call it ([bug 56](bug-56-controller-without-inbound-traffic.md)) came only with direct probes | The controller also probes a relayed member through the relay, and takes only that report from the reply |
| Without a relay it cannot observe the heal, and the exception of bug 301 lasted 30 s. The outage was 22 s | The exception ends 6 s into the term. A controller that resigns as cut off also adds the rest of its term to the cluster time |
| A member that had not yet failed two probes counted as answering. So a controller that reached nobody sealed the member whose probes failed first, and then, in a tie, the other. Neither could join again, and a sole member never resigns | Only members that answered their latest probe count |

**What failed.** With only the first two fixes, 2 of 7 trials on real processes still failed, which led to the third. A limit of 5 s advanced the cluster time by under 30 s a minute in 2 of 30 seeds of `TestControllerLastsWhileEveryCandidateIsCutOff`.

**Tests.** Both cases of `TestCutOffControllerIsReplacedAfterAPartialHeal`, and `TestControllerThatReachesNoMemberSealsNone`, failed before the fix.
On real processes 8 of 8 trials pass, with outages of at most 6.4 s, and 3 of 3 without relays, with at most 5.5 s through the healed gateways.

**Left.** A controller that is the only member for another reason: [bug 335](bug-335-only-member-that-accepts-no-calls.md).

**Cost.** None without a fault. Behind a cut link, the controller sends one relayed probe with each direct one. While every candidate is cut off, the role moves every 6 s.
In the simulator the cluster time then advances by 30 to 50 s a minute, where it advanced by 44 to 54 s.
