# Sealing before the lease expires

## Problem

After a pause of an owner or the loss of the controller's host, the longest request took 2.5 to 2.65 s at 60% of the peak, and 2 s of that was the lease. A shorter lease also lowers the tolerated latency of the backend, and 500 ms had caused
elections without a fault on a busy machine.

## Decision

No observer can tell a stopped process from a starved one. It can tell whether the silence is *sudden*: a starved machine first shows as late answers and late timers, usually of several processes.
[The conditions](../docs/protocols/liveness.md#early-seals) all test that, and the lease decides whenever one fails. Two further choices:

- **Only a member with requests is sealed early.** Nobody waits for an idle one, and an existing test requires that an idle member survive pauses of 900 ms.
- **The limit on concurrent early seals is read from the map**, as the logs that shards still inherit from. It survives an election, and a slow backend holds it by itself.

The arbiters are the observers, and not the successors: with three metadata servers, the loss of the controller leaves only one other.

## Stages

One machine, eight cores, data on tmpfs: 2 gateways, 4 metadata, 6 storage and 3 backend servers in network namespaces, with 64 shards. The peak was 15,600 to 16,100 requests/s of 8 KiB, and the load 9,500/s.
The large index had about 4 million objects, and its runs used bodies of 1 KiB to fit in memory. Each cell has two runs, in seconds after the fault.

| Arbiters wait | Index | Fault | Seal starts, after any election | Last shard serves | Longest request |
|---|---|---|---|---|---|
| 375 ms | Empty | Pause | 0.61, 0.58 | 0.66, 0.61 | 0.76, 0.70 |
| | | Host | 0.57, 0.57 | 0.63, 0.61 | 0.72, 0.74 |
| 625 ms | Large | Pause | 0.84, 0.87 | 0.94, 1.03 | 1.08, 1.22 |
| | | Host | 0.83, 0.87 | 0.88, 0.96 | 1.04, 1.12 |
| 500 ms | Large | Pause | 0.70, 0.70 | 0.77, 0.78 | 0.94, 0.88 |
| | | Host | 0.76, 0.74 | 0.83, 0.82 | 0.97, 0.94 |

The seal and its map took 10 to 30 ms, and opening the shards 20 to 130 ms. The rest is the backlog. The wait is now 500 ms. With it and an empty index, three runs each had a longest request of 1.11, 1.10 and 0.91 s
for the pause, and 0.92, 0.91 and 0.83 s for the host. Those and the large index were measured while the machine's other cores were saturated.
Loading filters at the suspicion has no separate measurement: an owner of this index has only a few MB of them. A unit test shows that the open then reads none again.

With 10 million objects, `scripts/bench-faults pause-owner` ran six times on an idle machine, at 14,200 of a peak of 23,700 requests/s:

| Seal starts | First shards serve | Last shards serve | Longest request |
|---|---|---|---|
| 0.63 to 0.75 s | 0.66 to 0.80 s | 0.67 to 0.83 s | 0.78, 0.84, 0.89, 0.91, 0.99 and 1.03 s |

## After late answers

One answer that is 125 ms late left the next 10 s to the lease. On shared virtual machines that is most of the time. Two remedies were considered:

| Option | Verdict |
|---|---|
| Wait four times as long as the latest delay | Not built. It gains little before it reaches the lease, and seals a silence of 1.5 s after a stall of 0.3 s, which `TestOnlyASuddenSilenceOfOneMemberIsSealedEarly` forbids |
| **Ask the kernel.** It accepts a connection for a starved process, and a lost host accepts none | Chosen. The observer dials first, for 31 ms, so a cluster that is merely slow sends the arbiters nothing |

With 10 million objects and 12,000 requests/s on a busy machine, two runs each:

| The controller's host is lost | Election and seal | Last shards serve | Longest request |
|---|---|---|---|
| Without a preceding stall | 0.76, 0.68 s | 0.83, 0.78 s | 0.97, 0.89 s |
| 2 s after each metadata server stalled for 0.3 s | 0.67, 0.71 s | 0.74, 0.79 s | 1.02, 0.94 s |

On the same machine at a load average of about 200, where the p99 was 0.6 to 0.7 s before the fault, one run each had a longest request of 0.76 s and 3.6 s.
On separate machines with 10 million entries for each owner, one owner's fault cost 3.4 to 4.9 s although its seal began after 0.5 to 0.8 s: the slowest successor needed 1.4 to 1.9 s, and the backlog 1.5 s. [takeover-round-trips.md](takeover-round-trips.md) continues from there.

A *paused* process after late answers still looks exactly like a starved one, and waits for its lease: its seal started after 2.1 s in two runs.

## False seals

There was none in 40 s at the peak (24,600 requests/s of 256 bytes), nor in 40 s at 60,000 offered. With a wait of 625 ms, there was none in seven minutes of a closed loop of 1,024 clients at a load average of 120 to 400.
The fault suite's overloads, which forbid any handoff, passed on that machine too. There, a real pause often waits for the lease, as intended. The simulator has seven cases of a silence that must not be sealed.

`scripts/bench-faults no-fault` then ran for 3,603 s with no seal, lost lease or moved shard. It alternated each minute between a peak of 9,700 requests/s of 1 KiB and three times that, of which its 8,000 connections sent only a part.
The servers had two cores of a virtual machine whose host took up to a third of their time. The build had the probe of hosts and the lane of batches, and none of the later changes.

## What failed

- **The last list had to start after the votes.** With a wait of three half ticks, those ended just as the regular list began, and each such confirmation lost a tick.
- **Any new batch refuted the silence.** A cut-off owner's last put lands late, which cost it the whole lease. One batch now only restarts the wait for a quiet log.

## A kill on a saturated backend

`TestOverloadWithDrainsAndLostServers` needed 6.7 to 7.9 s of its 10 s for two cycles after a kill. [takeover.md](takeover.md) blamed batches of one record. Counting each owner's calls to the backend showed otherwise, on a link of 192 KiB/s:

| Traffic | kB/s |
|---|---|
| Batches, of about 3 kB each, to three replicas | 100 to 150 |
| Flushes | 30 to 75 |
| Checks for the loss of large packets | 27 |
| Lease lists, fence gets and all headers | 12 |

Two cycles took 2.5 to 2.8 s even without a fault. The takeover's 18 serial calls each waited behind the controller's own batches, on one connection. Now the checks pause for 20 times their duration. A batch also took another connection while puts took 50 to 750 ms, which was [reverted](bugs/bug-790-batches-block-the-liveness-lane.md).
These are three pairs of simultaneous runs on eight otherwise idle cores, without the upper limit of 750 ms. The two changes were not measured separately.

| | Before | After |
|---|---|---|
| From the kill until the last shard serves, s | 2.8, 3.0, 2.4 | 2.5, 1.9, 1.8 |
| The first two cycles after the kill | 4.9, 5.1, 4.3 | 4.3, 3.2, 3.1 |
| The next two, during the successors' flushes | 2.7, 2.7, 2.9 | 4.0, 3.5, 3.3 |
| The longest request | 3.6, 3.3, 3.1 | 2.8, 2.1, 2.3 |

At a load average of 150, the first two cycles took 5.8 and 8.6 s before, and 5.1 and 6.8 s after. So a crowded machine still takes more of the margin than the takeover does.
