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

## Eight elections on 779 servers

Separate machines were not available again, so the cause is inferred from a profile and a simulation.

A profile of the controller among 300 processes with TLS showed no hot function: socket writes took 27%, reads 10%, and waits and wake-ups about 25%. Planning volumes took 5%. So it pays for each message.
In the simulator we then gave each of 60 metadata servers a queue of 1,400 messages/s, among 120 gateways and 120 storage servers. At `7a4c9e0`'s rates the idle controller was replaced within 10 s, in four seeds of four.

| Change, each with those above it | Result in that simulation |
|---|---|
| Heartbeats, polls and probes level off with the cluster's size, and large groups get no announcement of volumes | The base load fell to about 800 calls/s, and the controller still lost its role |
| One pending probe for each peer | No runaway. The controller was still replaced, probably as slow, until the queue's time counted as its utilization |
| The relaxed probes have different phases, and no pings are assigned until all gateways have reported | Stable until a failure. The successor lost its lease after 3.5 s |
| The first probe after a call on the liveness lane waits 300 ms in place of 100 | Stable in four seeds, and all shards serve 3.1 s after the failure |

We had expected the first change to suffice. Counting calls by method showed why it did not: one burst delayed replies by 100 ms, every caller then probed five times a second, and
the probes alone rose to 2,200/s, above the capacity. That state sustained itself. Both ends now have at most one call and one probe in flight for each periodic job, which bounds the queue.

Three more changes have no separate measurement. A poll's timeout counts against no storage server while the controller's own backend calls are slow. A status pings 4,000 pairs of 1,000 nodes in place of 24,000.
And the rule that stops a series of handovers between slow controllers now reads the map: the old one, which kept a flag for each term, failed its test in 9 of 24 seeds, and the new one in none.

| Processes | The idle controller's calls/s in the simulator, before and after | Real processes: its frames/s, and kB/s sent |
|---|---|---|
| 100 | 685; 652 | 591 and 36; 598 and 42 |
| 200 | not run | 1,074 and 67; 933 and 61 |
| 300 | 1,351; 1,082 | 1,538 and 98; 1,151 and 76 |
| 1,000 | 3,315; 1,899 | 3,600 frames at an earlier commit; 2,020 and 154 |

The price is time in a cluster with more than 48 metadata servers: a process that has exited is noticed up to a second later. Above 48 gateways, they learn of a map from replies and polls.

### Ten minutes with 1,000 processes

Fourteen cores were available. Two attempts failed before any load: one with gateways started 50 at a time, at 800 processes, and one about 20 s after the cluster had formed. Both used all cores, and stayed so.
In the second, backend servers timed out first. The kernel gives each of 1,000 runnable processes an equal share, and the three servers that hold the map need more than that. The third attempt gave the
backend and metadata servers higher weights, and is in [the figures](figures-on-separate-machines.md#1000-processes-on-one-machine). What started the second collapse is unknown.

The kill that ends the third attempt cost 20 s, and its logs were not kept. We suspect the storm of dials below, on a machine with under three spare cores. We have not excluded the missing announcements to gateways,
although at 300 processes, where those are missing too, the outage was 2.13 s before the changes and 2.15 s after.

## Left open

- Every process polls the map each second, from the same three backend servers.
- The controller still owns shards, and lists each member's log four times a second. Each report of bucket sizes makes it sum the reports of all members.
- After a failure, every gateway dials every dead owner five times a second. Among 200 processes on four cores, that and the wake-ups stretched the outage to 13 to 21 s, before these changes too.
- At a low rate, a gateway picks a random volume for each write, and so connects to every storage server in time.
