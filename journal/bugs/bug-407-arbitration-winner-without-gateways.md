# Bug 407: a metadata server that no gateway reaches won an arbitration and took every shard

**Found by** a model, in random partitions for [bug 380](bug-380-partitions-that-arbitration-does-not-resolve.md). Nothing is lost. The fix of [bug 335](bug-335-only-member-that-accepts-no-calls.md) caused it.

**How it showed.** A partition separates one metadata server and three storage hosts from the two other metadata servers, two storage hosts and every gateway. Both sides reach the backend servers, which cannot call either side.
On real processes keys were unavailable until the run ended (22 s), in 2 of 2 runs. With `43cfe07` the outage was at most 2.7 s. If the backend servers can call the others, they relay, and the bug does not show.

**Cause.** The arbitration counted only storage hosts. Its winner deposed the controller and sealed the other members, whether or not a gateway reached it.

**Fix.** A majority wins only if a gateway has pinged at least one of its voters since the member stopped answering that voter. An earlier ping may predate the partition.
Each gateway pings the first half of the arbiters, which intersects every majority, at the interval of its heartbeats and through relays if necessary. The fix only removes verdicts, and no safety rule depends on them.
[Bug 408](bug-408-majority-without-gateways.md), which is older than the arbitration, remains.

**Tests.** `TestServerThatNoGatewayReachesTakesNoShards` failed before the fix. `TestArbitrationNeedsAGatewayAtOnlyOneVoter` covers arbitrations that must still have a winner.

The longest outage on real processes, in two runs each:

| Fault | Before | After |
|---|---|---|
| This bug | Until the run ended (22 s) | 2.6 and 3.0 s |
| Bug 335, calls dropped | 6.2 and 6.3 s | 6.1 and 6.4 s |
| Bug 335, calls reset | 3.3 and 3.4 s | 3.4 and 3.5 s |
| Bug 336, and backend servers cannot relay | 4.2 and 4.7 s | 4.4 and 4.6 s |
| The same, including a pause of all gateways for 8 s | 10.9 s twice | 10.7 and 11.0 s |

Runs with a write outage over 10 s in the simulator, on the sets of bug 380. Both variants had the same state until the pings began, since a different first controller changes the case.

| Set | Runs | Before | After |
|---|---|---|---|
| This bug's partitions | 100 | 100 | 29 |
| members | 300 | 30 | 31 |
| links | 300 | 80 | 80 |
| drained | 300 | 135 | 134 |

Two runs newly exceeded 10 s, one of them only at the third gateway. Their faults were repeated with 60 seeds each: 5 and 41 exceeded it before, and 3 and 43 after.

**Cost.** A new call, `controller.ping_arbiter`. Each gateway sends up to eight a second, and two in the largest clusters. An idle cluster of 40 gateways and 23 other processes used 2 to 6% more CPU.
On the starved core of [bug 1480](bug-1480-takeover-on-one-saturated-core.md), five pairs of runs on a busy machine took 6.5 to over 30 s before (median 13.3 s), and 5.0 to over 30 s after (10.5 s).
No arbitration has a winner while no gateway runs: in the simulator, recovery after a pause of all gateways took 2.4 to 2.5 s instead of 2.1 to 2.2 s. With 335 storage servers pings are 2 s apart, and bug 336's fault took 4.8 and 6.0 s instead of 4.8 and 5.0 s.
With four of five metadata servers cut off, 20 seeds took 8.9 to 13.2 s (median 9.8 s) instead of 6.8 to 12.7 s (9.6 s).

## Rejected attempts

In 100 simulated partitions of this kind, with two to five metadata servers, every run had an outage over 10 s.

| Attempt | Outages over 10 s | Why it was rejected |
|---|---|---|
| No arbitration | 29 | Bugs 335 and 336 return, which need no fault of the backend servers' links |
| A controller with no gateway's heartbeat seals no partitioned member | 100 | No gain |
| It also resigns after one lease, and starts no arbitration for 30 s | 27 | If the gateways are paused for 8 s during the fault of bug 336, recovery then takes 29 s instead of 2.3 s |
| Gateways ping the storage servers twice a second, and an arbiter votes only within 1 s of a ping | 29 | `TestIdleCostIsLinearInClusterSize` fails |
| The same, only while the gateway finds a member unresponsive | 29 | An only member that reaches the gateways and no storage server is never deposed: 28 of 60 writes failed, against none |
| Each gateway pings one arbiter per interval, in round-robin order | 29 | An arbitration can miss the pings. Of 900 other runs, one outage grew from 4.8 to 10.6 s, and one of lookups from 2.5 to 32 s |
