# Bug 335: an only member that accepted no calls was never replaced

**Found by** an independent model, testing partial heals. `b7efb46`, `3e0818f` and `43cfe07` have it.

**How it showed.** One metadata server's host dropped inbound connections. The other metadata servers crashed, and restarted 1 to 4 s later. The first was elected, sealed them and took every shard. No write succeeded until its host accepted connections again. Nothing was lost.

**Cause.** Joining needs a call to the controller. The controller resigned only if members reported that they could not call it, and there were none. No server campaigned while the controller renewed its lease and committed maps, since failed probes do not show which end is cut off.

**Fix.** Storage servers arbitrate: one for each host, on up to seven hosts. A server that has no route to a member with a running lease asks each arbiter to ping that member, and then itself.
If most fail the first ping and complete the second, the member is *partitioned*. A partitioned controller counts as failed, and its further maps do not postpone the campaign.
Two majorities intersect, so under a lasting fault the loser cannot win an arbitration in turn. The verdict decides only when an election or a seal starts, so no safety rule depends on it. [Bug 336](bug-336-majority-that-reaches-only-the-backend.md) uses it too.

| Option | Why it lost |
|---|---|
| A server that cannot join campaigns | Across a partition with a gateway on each side, two servers would depose and seal each other in turn |
| The same, if it can call most storage servers | Two servers that accept no calls both can. In the simulator the second then deposed the first |
| An only member resigns unless most storage servers' heartbeats arrive | Not built. Heartbeats are 2 s apart, and longer in a large cluster, and a successor has no evidence that it is better placed |
| The first version of the fix | A winner that needed a relay to another member resigned for that, and then deposed its successor: 15 elections in 30 s. A deposition now counts as a resignation, so the winner inherits such cuts |
| Arbitrate unless the member is suspected | A slow backend delays that, so the case of [bug 1480](bug-1480-takeover-on-one-saturated-core.md) ran 40 to 50 arbitrations, and was slower in 2 of 4 pairs of runs. Each now needs two observed renewals, which left 1 and 10 in two runs (`TestDeadMemberIsArbitratedAtMostOnce`) |

**Tests.** `TestRestartedServerReplacesAnOnlyMemberThatAcceptsNoCalls` and `TestSideWithMostStorageHostsKeepsTheShards` failed before the fix, and `TestServerThatDeposesAPartitionedControllerKeepsTheRole` with its first version.
`TestServerThatMostStorageServersCannotCallDeposesNoController` fails without the second ping, or if half of the votes suffice. Each requires 40 s without an election or a seal.

On real processes, three hosts with all roles, the outage after the restart was:

| nftables rule | `43cfe07` | With the fix |
|---|---|---|
| Drop calls to the metadata server | Over 25 s, the whole run | 5.5 s |
| Drop calls to its host | Over 25 s | 7.0 s |
| Reset calls to its host | Over 25 s | 4.3 s |

**Cost.** A new call, `controller.probe_node`. None is sent while probes succeed. Each observer of an unreachable member sends two to each arbiter, once or twice a second.
Refused probes fail before the first verdict. So when two sealed servers that reset connections joined again, one of two real runs had six elections before it settled, with an outage of 1.1 s.
