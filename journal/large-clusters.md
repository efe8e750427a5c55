# Liveness in a cluster of 1,000 processes

## Problem

On 824 servers the controller changed every 5 s, and the cluster did not recover from the loss of a tenth of its owners. [slow-owners.md](slow-owners.md) has the first cause.
This entry is about traffic that grew with the square of the cluster, and about connections whose first packet takes seconds.

## Found by reading

None of these has a separate measurement.

| Traffic | Change |
|---|---|
| Every map was announced to every gateway, and a larger cluster has more maps | Gateways are told at once only of a moved shard or controller. Changes of volumes are paced by the number of servers |
| All storage servers were polled at the same instant | Each has its own phase |
| A new controller took timeouts on its first connections for failures, and would seal volumes or resign | They count only once no other peer has recently answered for the first time |
| Gateways that reach no owner yet would have had all owners isolated | Only the excess over the least reported owner counts |

## Found by rehearsal

`scripts/many-processes` now has the real proportions, with 40% gateways, and holds the cluster idle and loaded. Each figure is from one run.

1. **Elections.** With 200 processes, killing the controller and both standbys cost 1.7 to 5.3 s on a busy machine. The other candidates start within 0.33 s, and deposed each other, while every process could read the map
   50 times a second from the three servers that the election needs. A candidate now waits for a new ballot, and reads on suspicion are paced by the cluster's size. In the simulator, 9 ballots became 1, and 4.1 s became 3.7 s.
2. **Formation.** 1,000 processes on 32 cores did not form within a minute. Every metadata server polled every storage server, and every process retried its first map read while the backend was starting.
   Sampling the first and removing idle wake-ups left 400 processes on 8 cores at 35 to 41 s. After the first read was paced as well, 1,000 formed in 55 s, or 30 s with the gateways started 50 at a time.
3. **A storm that sustained itself.** At 1,000 creates/s that machine saturated, and the controller changed in both runs. With 300 processes on 8 cores and 600 creates/s for 8 s:

| Code | Succeeded/s | Failed | Sockets of the storage servers |
|---|---|---|---|
| Before | 36 | 5,476 | 96,000 |
| Probes and searches for relays bounded for each process | 26 | 5,378 | 73,000 |
| Also, an upload's waits double from its third attempt | 322 | 0 | 53,000 |

We first blamed the shared disk, but the collapse was the same in memory. We then blamed the probes, which alone changed little. The main cause was failover: a server without a connection ranks as healthy,
so each stalled upload opened two more connections every 0.4 s. The second change was not measured without the first.

## Left open

- The run that passed, in [docs/scale.md](../docs/scale.md#1000-processes-on-one-machine), held for 220 s and not ten minutes, at 400 creates/s. The rate of 1,000 was not repeated at that size.
- The controller still sends 3,600 messages/s, linear in the cluster. On a small machine that can make it late. It then keeps its role and gives up its shards.
- At a low rate, a gateway picks a random volume for each write, and so connects to every storage server in time.
