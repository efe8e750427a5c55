# Placing a machine's nodes on its cores

## Problem

With `tenure up` on four cores, 0.6 to 1.0 cores were idle in a closed loop while threads waited to run. The gateways set the limit, and shared their cores with nine servers.
The likely cause is that Linux wakes a server on the core of its waker when the other virtual cores are halted. We did not trace the scheduler.

The loop scaler was a second loss. It added a loop when clients' tasks took 80% of one, and a saturated loop spends only 55–80% there. So a gateway with five loops used one or two.

All figures are from idle 32-core AMD EPYC virtual machines, with the servers on four cores and an empty store, for 3 to 4 s. The speed of one virtual core varied by 25% within a
minute, and by more between machines, so only rows of one table compare.

## Options

First, from outside with `taskset`, at `0b93e1e`. Each cell is one run, and the second block is another machine.

| Placement | Loops | p50 / p99 at 24,000/s, ms | Closed loop of 256, creates/s | Reads/s of 60,000 offered |
|---|---|---|---|---|
| None | 2 | 17.7 / 59 | 19,600 | all |
| None | 1 | 30.3 / 167 | 26,100 | 56,000 |
| Each gateway on a core, the servers on the other two | 1 | 10.9 / 82 | 29,000 | 53,300 |
| Every process on one core | 1 | 12.3 / 45 | 27,000 | 57,000 |
| None | 1 | 13.1 / 141, 58 / 96 | 26,300, 17,400 | |
| Each gateway on a core | 1 | 10.9 / 45, 110 / 234 | 28,600, 19,500 | |
| Only each loop's locked thread is pinned | 1 | 7.4 / 35, collapsed | 25,200, 19,800 | |

Pinning each server gained nothing over a shared pair. Pinning only the thread would let garbage collection run elsewhere, but showed no gain, and Go's preemption of a locked thread costs two hand-offs.

Then as a feature, in three alternating rounds. The last three rows are builds with [profile-guided optimization](small-requests.md). The floor's p99 was 7 to 8 ms.

| Placement | p99 at 24,000/s, ms | Median, ms | Closed loop, creates/s | p99 at 55,000 reads/s, ms |
|---|---|---|---|---|
| Own core, one loop | 31, 19, 18 | 6.3–8.5 | 30,700, 25,400, 29,500 | 7, 782, 7 |
| The same | 14, 39, 15 | 6.7–8.6 | 28,400, 24,500, 24,200 | 430, 168, 133 |
| None, two loops | 21, 36, 26 | 9.5–10.8 | 24,400, 23,400, 27,400 | 6, 7, 7 |
| Only the servers confined, two loops | 25, 22, 31 | 8.9–9.9 | | 11, 10, 6 |

So a core of its own is better for writes, which need the servers' cores, and worse for reads, which leave those idle.

## Decision

Each node computes its part from the configuration, so any host with several nodes gets it. A gateway starts with one loop on each of its own cores. While it saturates those and
`/proc/stat` shows the servers' cores half idle, it also uses those cores and its other loops. It stops after a second in which its own would have sufficed.

This replaces the scaler. Its signal is whether a core is free, and not a share of a loop's time. A gateway that has a machine to itself always uses all of its loops.
A new connection goes to the loop with the fewest, so a lone client stays on the first.

A gateway that has borrowed keeps the cores while its load stays high, even if that load turns from reads into writes. It then runs about as the row with two loops does.

## The tail at 24,000 writes/s on a full store

Two runs of 12 s logged each garbage collection and each 100 ms with slow requests. Their p99 was 21 and 155 ms, and the floor's 9 and 13 ms.

- In the first, half of the bursts of slow requests began with a collection: 6–13 ms in a gateway, 16–27 ms in a backend server, or 3–21 ms in an owner. The others had no event in any process.
- The machine then became slower, and a gateway's CPU time for a write rose from 68 to 81 µs. At 83 µs its core is full. The floor needs 45–51 µs, so it has room for such phases and Tenure has not.

A scheduler slice of 0.5 ms (`sched_runtime`), so that a loop waits less behind a collection, gave 34 ms and a collapse. With `GOGC=1000`, and so no collection in gateways or backend servers, it was 54 ms and a collapse,
since a growing heap takes page faults. Each of those runs followed one of the above on the slowing machine, so they show no gain, and prove no loss.

## One client

A lone create crosses about ten halted cores. A third of each role's CPU time then goes to wake-ups, and the rest is flat, as after a cold start.

| Trial, on a busy machine | Median of each run, ms | Beside it | The floor |
|---|---|---|---|
| No placement | 2.75, 2.77 | 2.99, 2.72 | 1.99, 1.71 |
| A gateway polls its own core for 2 ms instead of sleeping | 2.34, 2.06, 2.64 | 2.37, 2.62, 2.48 | 1.98, 1.61, 2.35 |

Neither gained beyond the noise, and polling took five times the gateway's CPU time.

## Result

On four cores with a full store, placement did not bring the p99 of 24,000 writes/s under 25 ms, and the final runs show no gain over `6a2e6f6` ([docs/performance.md](../docs/performance.md) has them).
The gains above came from short runs on an empty store. One earlier full-store comparison had a p99 of 41, 27 and 48 ms with placement, and 93 ms in one run without it.
A further run with placement, while a profiler sampled the owners, fell behind and had 2,523 ms.

Two results are worse than `6a2e6f6`, and their causes are not isolated. With a backlog, a write costs a gateway 111–120 µs against 89–91. And on 24 cores, reads are 9–17% below those of
`6a2e6f6` with all loops. The flow control's gates, which all loops share, and the fixed half of the cores are the first things to vary.

A first 24-core comparison ran on a host that withheld 3.7 cores on average, and its rates varied sevenfold. There, one writer was 16–26% slower than with `6a2e6f6`, while owners had three loops.
With one loop for an owner beside gateways (`e7a8b7c`), it is 3–7% slower.

## Reads on 24 cores

The suspects were the state that a gateway's loops share. One running cluster switched each off between closed loops of 1,024 clients and 2 s, in three rounds on an idle machine.

| Build | Thousands of lookups/s | CPU for each, µs |
|---|---|---|
| `6a2e6f6` with all loops, two runs a round | 161–222 | 55–74 |
| `6f0bef6`, three runs a round | 175–215 | 60–77 |
| Without gates | 176–217 | 57–75 |
| Without the relay layer | 176–204 | 59–72 |
| A connection to each owner for each loop | 174–206 | 69–84 |
| Without the pacer | 175–183 | 78–79 |

None is the cause, and mutexes had 2% of the profile. In every run the load generator used 7 to 8 of its 8 cores, so this benchmark measures the generator, and the two builds' ranges overlap.
The medians are 194,000 and 211,000.

## Borrowing without idle cores

The servers spend spare time on smaller batches, so their cores are half idle only once a backlog has formed. At 50,000 and 60,000 lookups/s that gave p99s of 672 and 133 ms in one round of three, against 8–16 ms
when borrowing was forced. So `8ff76fe` borrows whenever the gateway is saturated. It ran alternately with its parent, on four cores of an idle machine with 10 million objects.

| Rule | p99 at 24,000 writes/s for 9 s, ms | Median, ms | p99 at 55,000 lookups/s for 5 s, ms |
|---|---|---|---|
| Only idle cores | 169, 20, 20 | 28, 7.6, 7.7 | 32, 76, 16 |
| Any cores | 37, 43, 32 | 11, 15, 11 | 52, 50, 23 |
| The floor | 168, 11, 11 | 7.0, 5.9, 5.4 | |

The first round followed the filling of the store, and the disk stalled the floor too. Writes are the main job, and reads gained nothing clear, so the next commit restored the condition.

## A boundary that follows the load

Half of the cores belonged to the gateways whatever they needed, and borrowing was all or nothing. The runs below took 2 s each on an empty store, on idle AMD EPYC virtual machines, after small requests had lost their tasks.

**Sharing a core loses.** On four cores at 25,000 writes/s, with the data in an image in memory, in two rounds:

| A gateway's loops | Gateway, µs | Median / p99, ms |
|---|---|---|
| One, on its own core | 79, 73 | 62 / 96, 13 / 26 |
| Two, on its own core and the servers' | 90, 82 | 50 / 114, 34 / 136 |
| The second is pinned to a server core, and has a quarter of the clients | 91, 85 | 62 / 244, 39 / 174 |
| One, with no node confined | 81, 66 | 440 / 680, 20 / 39 |

A second loop costs a gateway 10 to 20% more time, which is more than the servers leave idle. So cores move whole, and on four cores they do not move at all.

A gateway decides for itself and tells its neighbors by a call, which expires. `/proc/stat` alone could not tell a server whose time it sees on a core.

| Rule for a core beyond the gateways' half | Eight cores, 54,000 writes/s: p99, ms | Closed loop of 1,024 |
|---|---|---|
| Never, except by sharing | 29, 34, 32; 26 | 61,200, 62,500, 64,200; 64,600 |
| The servers' cores are less than 85% busy (`fbdfb24b`) | 113, 60, 44 | 48,700, 49,100, 62,600 |
| Their load would be less than 80% of the rest (`aa0caff8`) | 78 | 58,700 |
| **It would be at most 50% of the rest** | The rule does not apply here | |

The second row ran beside the first three runs of the first, and the third beside its last. My guess had been a gain of a third from the 1.5 idle cores. But the servers work in bursts, since
one commit wakes six of them at once. With fewer cores their batches grow and their load falls, so the measured load invites a further step, while the latency doubles. Their idle time is not spare.

The gain is in the other direction. One gateway, 12 owners and 12 storage servers on eight cores, with 1 KiB, in three alternating runs:

| | Median at 24,000/s, ms | p99, ms | Closed loop of 512 |
|---|---|---|---|
| Fixed halves | 12.4, 10.8, 10.6 | 23, 23, 21 | 36,400, 44,800, 41,300 |
| The gateway gives up cores | 8.7, 7.1, 9.5 | 20, 16, 20 | 46,700, 41,300, 48,100 |

Lookups on eight cores did not change: both builds served 140,000/s with a p99 of 90 to 180 ms, which includes the backlog from before the gateways took more cores.

## Scheduling, tested again

One cluster on four cores changed its settings every 0.4 s in random order, for 24 s. A cell is the median over the intervals of 100 ms.

| Servers | Busy Intel machine, 15,000/s of 4 KiB: p99, ms; servers' cores | Idle EPYC, 26,000/s, two runs: p99, ms; servers' cores |
|---|---|---|
| `SCHED_BATCH`, slices of 0.3 ms | 33, 29; 1.56, 1.58 | 30, 24; 1.44, 1.43 |
| Slices of 3 ms | 33, 26; 1.36, 1.43 | 36, 22; 1.42, 1.44 |
| Those, with a `SCHED_IDLE` process that spins on each core, so that none halts | 34; 1.54 | 38, 31; 1.42, 1.42 |
| `SCHED_NORMAL` | 37; 1.55 | 27, 23; 1.44, 1.50 |
| Each server pinned to one of the two cores | 35; 1.55 | |

The first run on the Intel machine recorded each interval's maximum instead of its p99, and its `SCHED_NORMAL` had slices of 0.3 ms. No setting is better on both machines, so none changed.
