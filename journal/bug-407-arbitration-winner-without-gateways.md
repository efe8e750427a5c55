# Bug 407: a metadata server that no gateway reaches wins an arbitration and takes every shard (open)

**Found by** a model, in random partitions for [bug 380](bug-380-partitions-that-arbitration-does-not-resolve.md). Nothing is lost. The fix of [bug 335](bug-335-only-member-that-accepts-no-calls.md) caused it.

**How it shows.** A partition separates one metadata server and three storage hosts from the two other metadata servers, two storage hosts and every gateway. Both sides reach the backend servers, which cannot call either side.
On real processes keys were unavailable until the run ended (22 s), in 2 of 2 runs. With `43cfe07` the outage was at most 2.7 s. If the backend servers can call the others, they relay, and the bug does not show.

**Cause.** The arbitration counts only storage hosts. Its winner deposes the controller and seals the other members, whether or not a gateway reaches it.

## Rejected attempts

In 100 simulated partitions of this kind, with two to five metadata servers, every run had an outage over 10 s.

| Attempt | Outages over 10 s | Why it was rejected |
|---|---|---|
| No arbitration | 29 | Bugs 335 and 336 return, which need no fault of the backend servers' links |
| A controller with no gateway's heartbeat seals no partitioned member | 100 | No gain |
| It also resigns after one lease, and starts no arbitration for 30 s | 27 | If the gateways are paused for 8 s during the fault of bug 336, recovery then takes 29 s instead of 2.3 s |
| Gateways ping the storage servers twice a second, and an arbiter votes only within 1 s of a ping | 29 | `TestIdleCostIsLinearInClusterSize` fails |
| The same, only while the gateway finds a member unresponsive | 29 | An only member that reaches the gateways and no storage server is never deposed: 28 of 60 writes failed, against none |

**Left to try.** Gateways could always ping only the arbiters, through relays if necessary, which keeps the idle cost linear. That changes the protocol, and adds up to 14 calls a second for each gateway.
It must be measured on the starved cores of [bug 60](bug-60-large-cluster-outages.md).

**Test.** `TestServerThatNoGatewayReachesTakesNoShards` is expected to fail, and does so in 20 of 20 seeds. It passes in all of them with the last attempt above.
