# One flow control

## The problem

At `6a2e6f6`, 20 s at 1.5 times the owners' capacity C gave a goodput of 0.20 C, and the cluster stayed collapsed at 0.7 C. Gateways resent to owners that were only
slow, owners executed every copy, and nothing was fair. About 40 limits and backoffs each answered one incident.

## The decision

Only the gateway refuses, and it judges by the time from admission to answer. That one measurement sees every role, so owners, storage and backend servers need no
load limits and no signal in their replies. [Peer health](peer-health.md) makes the work happen once, and docs/overload.md describes the result.

Figures marked *model* come from `internal/platform/flow`'s tests (one FIFO server of 4,000 requests/s in virtual time), and *simulation* from the whole cluster with a CPU cost for each
message. *Exploration* means one run of `scripts/bench-overload` for 12 to 15 s on eight reserved cores of a busy machine. [figures-of-220fb29e.md](figures-of-220fb29e.md#overload) has the clean runs.

## Windows or credits

Both use the same gate and queue (`1c5f1f7`, removed in the next commit). With credits, the receiver sizes a pool by its queueing delay as in Breakwater, and divides it equally.
Its pool was capped at the true capacity, which flatters it. Model, with answers every 25 ms:

| Senders, and the load's spread | Refused at 0.9 C: windows, credits | Goodput at 3 C | p99 at 3 C, ms |
|---|---|---|---|
| 40, even | 0, 0 | 1.04, 1.03 C | 1,119, 736 |
| 40, one has 30% | 0, **1,513** | 1.03, 1.03 C | 859, 741 |
| 380, even | 0, 0 | **0.86**, 1.03 C | 1,735, 800 |
| 380, one has 30% | 0, **9,578** | **0.78**, 1.03 C | 1,658, 896 |

Credits hold the delay better with hundreds of senders for one small server. But they refuse below the capacity unless senders also report their demand, they see one hop only,
and three roles would have to grant them. Windows won. Credits were never run on real processes.

## The window

| Law | Result |
|---|---|
| A target above the lowest latency seen, as in Vegas | Rejected on paper. A light gateway learns a congested baseline, and a long overload ratchets it up. So the target was first a fixed 250 ms; see [the base latency](#the-base-latency). |
| Limit = a constant + the completions of the last 250 ms | Rejected on paper. It needs no latency, but a batch of completions always exceeds it, so it grows without bound. It remains as the cap of an unused window. |
| FAST TCP: size × target / latency + 16 | Chosen. The 16 makes the gateways' windows converge. |
| The same with 8, falling to 0 at 500 ms | Simulation with 10 gateways: the light key's p99 fell from 1.3 to 1.1 s. But in the model a key at 0.4 C was refused 207 times, since the windows converged too slowly. |

The 16 of each gate add up: 40 gateways before a simulated cluster of 600 requests/s queued for 3 s. So that term falls to 0 at 750 ms, and the floor is 2.
It still matters when a gate carries under about 80 requests/s. With 10 gateways and 500 to 1,600 requests/s, the light key's p99 in the first 6 s was 1.3 to 1.5 s, so the simulation's test uses 2 and 4 gateways.
At 200,000 writes/s, each of 40 × 24 gates carries 208.

Reads and writes first had separate gates, so that a stalled storage server would not block reads. But reads are answered sooner, so their window grew while that of writes shrank: at 3 C of an owner, writes fell
to 0.05 C (exploration). With one gate they kept 1.01 C, and reads use a second gate only while writes wait for storage. Patches share the gate of writes: with a longer target of their own, a flood of them would starve creates.

## The queue

- First in, first out refuses least below the capacity, but keeps 0.6 s of backlog that takes 3 s to clear at 0.8 C. Serving the newest first after a refusal gives both.
- A fixed timeout would refuse during every stall of a disk, so a gate's clock advances only with completions.
- That still refused 542 of 2,000 simultaneous writes during a handoff, on a busy machine. A backlog that does not grow now waits for 1.5 s.
- With small windows a light tenant's turn could come after 0.6 s (1 to 9 refusals in the simulation). Sparing a tenant with a small part of the backlog fixed that, until the reserve for tenants below a share replaced it.

## When the gateway is the limit

The gates do not see it: requests in progress run first, so they stay fast while the input queues. Exploration with one gateway at 60% of a core, C = 5,500/s:

| Change | Goodput at 1.5 C | At 3 C | A key at 0.25 C beside a flood, within 1 s |
|---|---|---|---|
| Refuse by the time that input has waited | | 0.10 C | |
| And queue refused clients' connections apart, with 40% of the loop (`b31b326`) | 0.86 C | 0.59 C | 72% |
| And 80% once one has waited 1.4 s; new connections start there | | 0.53 C | 56% |
| And count refusals toward a tenant's share | | | 99% for 9 s, until the machine's load rose; 79% in all |

My first guess was that cheap refusals would suffice. A refusal took 36 µs against 110 µs for a request, and 17 µs of it was the `write` that delivers the answer over loopback.
So at 3 C, refusing alone needs the whole gateway, and no policy gives both a goodput of 0.5 C and an answer to everything. The excess now waits in the kernel's buffers.
With 40% only, 37% of the answers took over 2 s, and clients with that timeout reconnected, which kept the gateway overloaded at 0.8 C. With the 80% rule, 4% did.

Holding each refusal for a second was the alternative. It also bounds their rate, but it needs a task and its memory for each, and gives a light key no way past the flood.

## What the first clean runs showed

These were at `3745afd`. Nothing collapses for good any more, except in the first case below, but most rows miss their goal in at least one run.

- **Clients that time out and reconnect keep a small gateway overloaded.** 18,000 connections before half a core cannot all be answered within 2 s, and a reconnection costs more than a refusal.
  The shares of 40% and 80% both left the p99 at seconds afterwards, or took 7 s to recover (exploration).
  Accepting no connection while refused clients have waited for 1 s raised the goodput from 0.32 to 0.44 C, and halved the timeouts. But it did not recover within 9 s either, and clients
  without a timeout then waited 20 s to connect, so it was not committed (one run each, on an overloaded machine). Gateways with whole cores were not measured.
- **Background work under a quota.** At 0.9 C an owner's goodput fell to a fifth for 10 s. Its profile showed a relocation, which was throttled only above 1,000 requests/s, a rate that it had itself
  pushed the owner below. It now yields by its latency, as refreshes do, and that dip shrank to 3 s at three quarters (exploration). A second dip 15 s later remains, and was not profiled.
- **A latency that the window cannot lower.** With a quota of 2%, the backend's unloaded latency was near the target. The windows then shrink, batches shrink with them, and each request costs more:
  a closed loop reached twice the rate of the next open one. This is the price of a fixed target, and the likely cause of the backend's column.
- **Fairness between gates.** The status named the gates, and not the shedder, as what refused the light key. A flood raises the latency at gates that it does not use, and their windows shrink. So a tenant
  below an equal share of the whole gateway may now exceed any window. One run of 20 s each, on a busy machine, as the light key's share within 1 s:

| Flood, and bottleneck | Before | May exceed the window | And its earlier waiters go first |
|---|---|---|---|
| Creates, storage | 84% | 91% | 96% |
| Listings, gateways | 24% | 80% | 81% |
| Bodies of 4 MiB, gateways | 55–62% (clean runs) | 74% | 66% |

Most of the remaining 4% of the first row fell in the first two seconds, so shares are now counted from the first wait, and not from the first refusal. Only the model has tested that.
Large bodies remain: once admitted, they keep the gateway's CPU, and no share applies to it.

## Why the backend's goodput fell

The following real runs used four or eight pinned cores of a shared machine, with data on tmpfs. Each is one run of 12 to 30 s. The machine's speed varied by a factor of two within minutes.

| Cause | Evidence | Fix |
|---|---|---|
| A wrong set-up | With a quota of 8%, C was 21,000/s, which filled 4.3 of the five server cores and two of the generator's three. It sent 1.5 C of 3 C. With 4%, requests took 150 ms even at 700/s: fixed costs used the quota | Storage and backend servers get a bandwidth limit. Its first version queued 64 KiB packets for hundreds of milliseconds, and cost the light key 20% |
| The fixed target | With 4%, at 3 C, a trace of the gates showed 550 ms whether a window was 420 or 20. Goodput was 0.24 C | The base latency |
| Flushes and merges | At 8 Mbit/s the log was 15–45% of a backend server's input. The rate swung between 1,000 and 6,000/s, so a probe of 8 s could pass at twice the lasting rate | Probes of 20 s, and flushes in turn ([tail latency](tail-latency.md)). Flushes and merges also pause while their own puts queue |

That pause raised the goodput at 3 C from 0.97 to 1.09 C, which is within the noise, and the simulation's closed loop from 540 to 800 requests/s, since merges are deferred.
It does not help if one put is long: a 64 KiB chunk blocks the simulated backend of 200 KB/s for 0.3 s, and the light key's p99 stayed at 1.3–2.1 s. So that test scales chunks down too.

## The base latency

A gate cannot tell a distant cluster from a queue that other gateways keep. It takes for its base what remains while it is under half full, whether it is idle or its window has halved.
In my first version the base decayed only above the target. Two gates then outbid each other: the one with the lower base was squeezed to half, took the other's queue for its base, and squeezed back.

Model, with the server's queue in the 24 s after a gate joins an overload (250 ms is the target), and the goodput at 1.3 C with a base of 400 ms, for one and eight senders:

| Target after a halving | The base decays while the queue exceeds | Queue, ms | Goodput, in C |
|---|---|---|---|
| Latency + 125 ms | 250 ms | 344–600 | 0.86–0.91 |
| **Latency + 125 ms** | **125 ms** | 268–319 | 0.84–0.87 |
| Latency + 50 ms | 250 ms | 259–468 | 0.83–0.87 |
| Latency + 50 ms | 125 ms | 255–295 | 0.18–0.63 |
| Latency | 250 ms | 256–396 | 0.77–0.83 |

Those decay in 2 s; 6 s changed little. BBR's periodic drain was rejected on paper, since it needs all gateways to drain together.
Doubling a window while its queue was short overshot, and left 0.75 C with 40 senders. So a cold gate before a distant cluster grows by only a quarter in each round trip.

The window now follows the load that each permit met, which replaced the cap of an unused window. With the smoothed latency alone it overshot at the start of an overload, so the sample's own counts if it is higher.

## The gateway's CPU, again

- **Listings and large bodies** ran at the priority of requests in progress, and made turns long. They now have their own queue. The light key went from 86% to 99.6% beside listings, and from 58% to 99.97% beside large bodies.
- **The 80% rule is gone.** At 3 C a refusal cost 0.3 requests, and over half of that was the kernel's `read`, `write` and `epoll`. Accepting new connections took a tenth of the CPU.
  Answering everything at 3 C and a goodput of 0.5 C need at most 0.2. Three attempts at 1.5 C need 1.35 gateways for their refusals alone.
- **Clients that time out** are now closed unread. That did not bring recovery within 3 s, and neither did any share:

| Share of the refused clients | Goodput at 3 C | At 1.5 C with immediate retries | Within 1 s, 8 s after that |
|---|---|---|---|
| 40%, or 80% when overdue (`7a4c9e0`) | 0.48 C | 0.26 C | Not recovered |
| 25% | | 0.45 C | 61%; 78% after 14 s |
| **40%** | 0.60 C | 0.28 C | 47% |
| 65% | 0.43 C | 0.19 C | 36% |
| 90% | 0.47 C | 0.44 C | 30% |

When such an overload ends, its clients hold about 14,000 requests, which are 3.5 s of these small gateways' time, and each has attempts left. A retry looks like a new request until it is parsed, and takes the same connections.
A refusal before authentication would save about a sixth of its cost, by the profile, so I did not build it.

- **Shedding latched.** Each refusal renewed the limit of 125 ms, and refusals with their retries kept the wait above it, below the capacity. Only a wait above 0.6 s renews it now.

## Fairness, again

- A listing counted as 5 requests in its gate. The memory budget refused most of a flood of them before they were counted, so the flood seemed light, and its reserve admitted 4 s of listings. At 41, the light key went from 76% to 99.98% with owners as the limit.
- Under a memory limit of 512 MiB, the light key was refused 11% beside creates. The flood's waiting requests are about as large as the budget, so refused clients now leave it a quarter.
- The light key's new connections waited up to 10 s behind the refused clients. They now alternate with those.

## The simulation's storage servers

That test failed 3 to 7 of 24 seeds, mostly since the p99 after the overload was a random 30–360 ms. Batches chose a volume by the latency of its servers' last batch, so a burst went to the same servers.

| A second volume is taken if | Failed runs |
|---|---|
| Its last latency was lower | 7 of 48 |
| The same, and a late server is not avoided for a second | 3 of 24 |
| It has fewer batches in flight, or as many and a lower latency | 5 of 48 |
| **It has fewer batches in flight** | 0 of 48 |

## The gate of uploads limited nothing

With storage servers as the limit, 256 uploads of 4 MiB were all admitted, and none finished within its 20 s. The gate's trace showed latencies of 0 ms:
an upload releases its permit at its next read, and waits for the storage servers only after the read that ends a chunk. The permit now covers the chunks that are not yet acknowledged: see [bug 45](bugs/bug-45-uploads-collapse.md).

## Open: the matrix's misses

[figures-of-220fb29e.md](figures-of-220fb29e.md#overload) has the runs.

- **Refusals at 0.9 C** began 13 s into a run in the three that I examined, and with owners or the backend as the limit they continued. So the short probes overestimate C. Probes of 60 s were not run.
- **The backend at 3 C** completes more than it answers within 1 s: admitted requests took 0.5–1.2 s. Its second and third runs had the pause of merges, and the first did not. In one run each of 2 C, the goodput was 0.93 C with the pause and 0.97 C without it, so real processes show no gain.
- **The light key's 11%** came while the two server cores were 92% busy. Refused clients can then overtake older regular input; I could not reproduce the figure. `4c6131b` forbade that, and was reverted: on separate machines it cost a third of the goodput, and delayed refusals by seconds ([audit](audit.md#the-audit-after-takeovers-without-a-flush)).

## The refusals' share follows their wait

With a fixed 40% for refused clients, goodput cannot exceed 0.6 C, although at 3 C their answers are late anyway. Time is worth spending on them only while it makes them punctual.
Below a wait of 0.75 s, holding a refusal breaks no promise and slows its sender. Above 2 s, more is offered than 40% can refuse. In both cases they now get 10%.

One gateway at 40% of a core and 15,000 connections, with C = 7,500/s, in three alternating runs of 10 s. Two such clusters and a repair of 28 GiB on tmpfs shared the machine.

| | Fixed 40% | By the wait |
|---|---|---|
| Goodput at 3 C, in C | 0.11, 0.14, 0.18 | 0.18, 0.22, 0.20 |
| p99 during it, s | 7.5, 6.8, 7.1 | 12.3, 11.6, 11.9 |
| p99 from 3 s after it, s | 2.1, 2.3, 2.7 | 0.35, 0.32, 0.40 |
| A light key's answers within 1 s beside a flood | 54, 52, 60% | 74, 73, 67% |

Both columns are far below earlier figures, and the p99 at 0.8 C was already about 1 s, so C probably did not hold beside the other loads. That was not traced: only the comparison counts.

On a busy machine, both builds ran at the same time, each with two gateways at 20% of a core, 9,000 connections, and 9,000 operations/s scheduled for 20 s. The capacity was not probed.

| | Fixed 40% | By the wait |
|---|---|---|
| Goodput, operations/s | 2,780, 2,990, 2,560 | 3,840, 3,930, 3,390 |
| Answered or refused within 2 s | 74, 73, 64% | 79, 83, 78% |

At 3 C, the goodput was 1.05 and 1.72 C with owners as the limit, 1.06 and 1.31 C with storage servers, and 0.97 and 1.37 C with backend servers. That is two runs each on that machine, whose load lowers the probed C.
