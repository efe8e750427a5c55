# Bug 380: partitions that the storage servers' arbitration does not resolve in 10 s (open)

**Found by** an independent model, on real processes, and by random partitions in the simulator. It is what remains of [bug 336](bug-336-majority-that-reaches-only-the-backend.md). Nothing is lost.

| How it shows | Cause |
|---|---|
| No metadata server has links in both directions to most storage hosts. For example, all three accept calls only from gateways, and then one from nobody. Its keys were unavailable for 13 to 20 s on real processes before the arbitration. With it, such faults cost up to 37 s in the simulator | No arbitration has a winner. The role moves every 6 s, and the lost server records its releases only in a term of its own |
| Half or more of the arbiters are down, or cut off with the controller. From the code, the outages without limit of bugs 335 and 336 then remain. Above eight storage hosts that can be a minority of them: four arbiters, [spread over the zones](bug-381-arbiters-of-one-zone.md) | No arbitration has a winner |
| Of three hosts, the controller's accepts no calls, and the only other metadata server has lost its membership and its link to one storage server. On real processes no election happened, and keys were unavailable for the whole fault (28 and 63 s) | Neither the request for a vote nor the arbiter's ping is relayed, so each cut link costs a vote |
| Four of five metadata servers are cut off. Keys were unavailable for up to 13 s in the simulator | Each is elected in the order of succession, and needs 2.3 s of failed probes to resign. The fifth needs as long to depose it |

**Left to try.** None of these was built.

| Option | Obstacle |
|---|---|
| Relay the votes | If only the ping of the requester is relayed, an arbiter that reaches both servers through relays votes for both, and they depose each other in turn. If both pings are, each vote must wait for a failed search for relays, and a relay on the controller's host hides the fault |
| Gateways vote | The map does not list them, so no server knows how many are a majority |
| Gateways relay calls between metadata servers | A seal would also have to count relayed answers, and [bug 331](bug-331-cut-off-controller-after-a-partial-heal.md) showed that a relay may work in one direction only |
| The winner of an arbitration campaigns first | When the controller of a large cluster is cut off, every member wins, and all would campaign at once |

**Tests.** `TestShardsLeaveAServerWhileOnlyGatewaysReachTheOthers` is expected to fail the limit of 10 s, and requires recovery within a minute.
`TestServerWithACutLinkToAnArbiterReplacesAnOnlyMemberThatAcceptsNoCalls` is expected to fail too.
