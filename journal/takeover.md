# A takeover on a saturated cluster

## Problem

An audit killed an owner while the backend was at its capacity, and keys were unavailable for over 17 s. Owners that were held to 5% of a core also exceeded P5's 10 s.
We blamed the flush that a successor made before it served (R10). That was one cause of five, and not the largest.

The runs below used the cluster of `scripts/bench-overload` on four pinned cores of a shared machine, with data on tmpfs. One access key offered three times the capacity,
and another a twentieth of it. The figure is that light key's longest request.

## Where the time went at `7a4c9e0`

| Bottleneck and fault | Election and seal | Reading the log | Replay and flush | Backlog at the gateway | Longest request |
|---|---|---|---|---|---|
| Backend at 2% of a core; the controller is killed | 2.9 s | 0.5 s | 0.9 s | 8.0 s | 12.4 s |
| Owners at 5%; one is killed | 1.9 s | 4.7 s | 1.3 s | 3.7 s | 11.6 s |
| Owners at 5%; all restart | 3.6 s | 10.9 s | 2.8 s | 6.4 s | 24.0 s |

On a saturated server every round trip takes 100 to 200 ms whatever its size, and a takeover made about 30 in sequence. The flush dominated only where bandwidth was the limit
([backend-flow.md](backend-flow.md)). Loading filters was not measured by itself.

## Changes

Each row is one run, and includes the rows above it. The times are from the fault until the last shard served.

| Change | Owners at 5%: kill; restart |
|---|---|
| None | 7.9 s; 17.6 s |
| Serve before the flush | 9.1 s, with an election; 12.9 s |
| The seal reads the tail in parallel, successors read the log during the seal, and 32 stripes are read at a time | 3.2 s; 12.0 s, and a collapse in a second run |
| At most 4 stripes for each process, read by tasks of the event loop | not run; 17.4 s, for logs of 1,700 batches |
| A flush every 10 s in place of 30 s | 3.4 s; 3.7 s |

The gateway's backlog was a queue for all tenants, in which the light key waited behind thousands of the flood's requests. [flow-control.md](flow-control.md) has that fix.
With all changes, the longest request was 4.5, 5.8 and 6.8 s with the backend at 2%. With owners at 5% it was 5.9 s for a kill and 5.4 s for a restart, in one run each.

**Serving before the flush.** The first checkpoint names the replayed batches of the sealed log. Three other designs lost on paper:

- Copying the records into the successor's log writes as many bytes as a flush, and delays its lease (R4).
- A shorter log alone leaves a flush of every shard, at the background's priority, before any serves.
- Listing the inherited logs in the map would retire each at the earliest moment, but changes the stored shard. The map instead keeps the source's incarnation until the flush,
  and no sealed log is retired while any shard has one. A shard that cannot be opened therefore keeps all sealed logs.

An owner that fails before its flush passes on a longer list. At more than three logs the successor flushes first, so a crash loop cannot grow the replay.
A release always flushes. `spec/shard.pml` has counterexamples for a checkpoint that omits its logs, and for a log that is retired early.

**The flush interval** is what bounds the replay on a slow owner: the limits in bytes and batches assume a fast one. At 100 creates/s on ten owners, the backend now sends
2,130 frames/s against 1,500, which includes the other changes of that day.

## What failed

- **More parallel reads.** With 3,000 gets in flight, an owner at 5% spent its time on their stacks and timers, lost its lease, and the cluster did not recover for a minute.
- **Longer map records.** A starting process read up to 128 records in sequence, which is why `tenure status` found no controller and `tenure key create` timed out. Records that
  repeated 4, 16 or 64 deltas cut that to about six reads, but every process downloads them, and the simulation's p99 on a saturated backend rose from about 60 ms to 110 ms in two of eight runs.
  They were not committed. The chain is now read 32 records at a time. The status took 2.0 s and `key create` 1.3 s, where both had failed.
- **A threshold for each release.** Once the fault suite killed owners on a saturated backend, it failed when they returned: eight concurrent releases each paused for 3 s.
  Making those take turns whose own first flush was slow left the fastest one to compete with the seven others, for 7.2 s. A pause now starts after all first flushes, and the longest of 72 was 0.9 s.

The scenario with a kill shares one bandwidth limit among the owners. With a limit for each, the last owner had less than the verifier alone offers, and refused it rightly.

## The margin of a kill on a saturated backend, in format 7

`TestOverloadWithDrainsAndLostServers` kills an owner behind links of 192 KiB/s, and needs two cycles of a write, a read and a listing within 10 s. It failed once, and the first guess was the log copies.

| Build | Time for both cycles, s |
|---|---|
| `684e2d1` | 6.6, 7.2 |
| `ac044a1e` | 8.3, 11.7 |
| The same, with the verifier's earlier workload | 6.7, 7.9, 7.9, 7.4 |

`tenure verify` had gained pipelined chains, which added about a quarter to the load of every fault test. The clusters with overloads have their earlier workload again. That includes all four of `TestFaults`, so only clusters with a selection of other scenarios, such as those under the race detector, send chains.
The margin is thin in every build: as a cluster's first scenario, with eight clusters running, the cycles took up to 12.4 s on `684e2d1` and 13.7 s on `ac044a1e`. No request of the prober took over 7.8 s in the scenarios that completed.
The takeover is 1.7 to 4.3 s of that, in about 18 serial calls. The rest is queueing afterwards: a batch has about one record there, so the calls' overhead fills the link. One call less in the seal gained nothing measurable.
