# Bug 380: partitions that the storage servers' arbitration does not resolve in 10 s

**Found by** an independent model, on real processes, and by random partitions in the simulator. It is what remains of [bug 336](bug-336-majority-that-reaches-only-the-backend.md). Nothing is lost.

| How it shows | Cause |
|---|---|
| No metadata server has links in both directions to most storage hosts. For example, all three accept calls only from gateways, and then one from nobody. Its keys were unavailable for 13 to 20 s on real processes before the arbitration. With it, such faults cost up to 37 s in the simulator | No arbitration has a winner. The role moves every 6 s, and the lost server records its releases only in a term of its own |
| Half or more of the arbiters are down, or cut off with the controller. From the code, the outages without limit of bugs 335 and 336 then remain. Above eight storage hosts that can be a minority of them: four arbiters, [spread over the zones](bug-381-arbiters-of-one-zone.md) | No arbitration has a winner |
| Of three hosts, the controller's accepts no calls, and the only other metadata server has lost its membership and its link to one storage server. On real processes no election happened, and keys were unavailable for the whole fault (28 and 63 s) | Neither the request for a vote nor the arbiter's ping is relayed, so each cut link costs a vote |
| Of four storage hosts, one is drained and runs. It and the controller's accept no calls, and they have two of three metadata servers. On real processes keys were unavailable for the whole fault (18 and 30 s) | The drained server votes since [bug 381](bug-381-arbiters-of-one-zone.md), so the vote is tied |
| Four of five metadata servers are cut off. Keys were unavailable for up to 13 s in the simulator | Each is elected in the order of succession, and needs 2.3 s of failed probes to resign. The fifth needs as long to depose it |

## Rejected attempts

Each was built as a prototype, and compared with `15bf3d2` on the same 300 seeds of lasting random partitions in the simulator. The clusters had two to five metadata servers, three to six storage servers and three gateways, and backend servers did not relay.
A run *fails* if a write through the first gateway takes over 10 s. Many of these faults are outside the assumptions of P5.

| Set of runs | Fault | Failures of `15bf3d2` |
|---|---|---|
| members | Each metadata server gets one of eight kinds of cut, or none | 29 |
| links | A group with up to half of the storage servers is cut off or accepts no calls, and each metadata server loses its link to one storage server | 78 |
| drained | Such a group, with up to half of the storage servers drained, and no other cut link | 134 |

| Attempt | Gain | Why it was rejected |
|---|---|---|
| Relayed votes. An arbiter votes for the server to which its route is better: direct, relayed or none. So it never votes for both | links: 50 failures. members: 25. The third case above took 7.7 and 8.1 s on real processes | In 5 runs a gateway on the other side went from under 4 s to over 20 s. In 200 other runs, whose one-way cuts also dropped replies, one outage grew from 4.9 to 13.2 s, and elections continued in 7, against none before |
| Drained servers never vote | drained: 19 failures end | 10 others begin, as in bug 381 |
| The hosts in service break a tie | drained: 18 end | 3 begin |
| The same, only if the other half has fewer than two hosts in service | drained: 15 end, and none begins. The fourth case took 3.8 s on real processes | In 8 runs whose writes failed either way, lookups went from under 8 s to over 30 s. In 4 of them the winner had no gateway ([bug 407](bug-407-arbitration-winner-without-gateways.md)) |
| Gateways vote too, from a fixed list | links: 31 end. members: 3 | 15 and 13 begin. The map also does not list gateways |
| Gateways relay calls between metadata servers | None | members: 16 begin |
| The winner of an arbitration campaigns first, with up to seven members | The last case takes at most 9.2 s in 20 seeds, instead of 12.6 s | Several winners campaign at once. A crash of the next controller then took up to 0.9 s instead of 0.3 s, and `TestControllerAndOwnersFailTogether` fails |
| A candidate that no arbiter has answered campaigns one lease later | The last case takes at most 5.7 s | The first case fails in 17 of 20 seeds instead of 13, and takes up to 36 s instead of 27 s |

**Fix.** The controller publishes its own reach in the map, and a server with a better one campaigns: see [liveness.md](../liveness.md). No arbitration needs a winner any more.

**Seen only in the simulator.** Before the fix, if one-way cuts also dropped replies, most gateways can mark the winner as isolated. Its shards then go to new incarnations of two partitioned members, which are sealed in turn for as long as the fault lasts.
Eight variants of that fault on real processes did not show it. It was not tried again.

**Tests.** These failed before the fix:

- `TestShardsLeaveAServerWhileOnlyGatewaysReachTheOthers`. It exceeded 10 s in 13 of 20 seeds.
- `TestServerWithACutLinkToAnArbiterReplacesAnOnlyMemberThatAcceptsNoCalls`.
- `TestDrainedStorageServerDoesNotTieAnArbitration`.
