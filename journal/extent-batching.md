# Packing bodies into appends

## Problem

A synced append costs about 130 µs of CPU on each of two servers, whatever its size. One for each 8 KiB body would
exceed the whole budget of a create. Waiting for a full batch would delay a lone client.

## Options

A gateway keeps `PipelineDepth` appends in flight, and collects bodies behind them. `BenchmarkWrite` in `internal/extent` runs the client and real
storage servers in one process, with pacing on. Ranges are three runs on an idle 32-core AMD EPYC virtual machine, with `GOMAXPROCS=8`.

| Writers | Depth | Bodies per append | CPU per body, µs | Bodies/s | Median, ms |
|---|---|---|---|---|---|
| 16 | 1 | 4.2 | 122–152 | 9,100–12,000 | 1.3–1.7 |
| 16 | 2 | 2.7 | 161–192 | 10,800–12,900 | 1.1–1.4 |
| 16 | 4 | 1.6 | 187–256 | 10,000–11,800 | 1.3–1.5 |
| 16 | unlimited | 1 | 245–287 | 7,000–9,900 | 1.5–2.1 |
| 128 | 1 | 36–41 | 30–38 | 34,000–37,400 | 3.3–3.6 |
| 128 | 2 | 31–33 | 33–42 | 29,200–33,600 | 3.7–4.5 |
| 128 | 4 | 26–33 | 31–40 | 28,900–32,100 | 3.9–4.4 |
| 128 | unlimited | 1–11 | 39–184 | 13,300–30,300 | 4.0–8.9 |

On 62 machines at 51,000 writes/s, a depth of 4 lowered the median from 24.1 to 22.5 ms. It raised the storage servers' cost from 121 to
155 µs, and the p99 from 53 to 57 ms (one run each).

## The first decision

Depth 2. Depth 1 is cheaper, but every body then waits behind one slow append, and a few writers get less throughput. Replaces have their own
batches and volumes, since their bodies soon become garbage. At high rates, [pacing](pacing.md) takes over.

## Many gateways

The second release kept one append in flight for each loop, and overlapped it after a fixed 4 ms. Once every append takes longer than that, batches stop growing
just when they must: with 80 gateways and 64 storage servers on 24 cores, the median was over 3 s. Each batch also went to a random volume, so every connection and extent was cold.

`scripts/bench-fan-out` offers 40,000 creates/s of 1 KiB on 24 cores of an idle 32-core machine. Cells give three alternating runs. The switches are in `extent/experiment.go` at `61655ec`
and `e633fd4`, and `c537511` removed them. Other roles changed between the two commits, so compare rows only within one.

| 40 gateways, 6 owners, 24 storage servers | CPU for each write, µs | Of that, storage | p99, ms |
|---|---|---|---|
| `6a2e6f6`, beside `61655ec` | 323, 291, 309 | 81, 79, 79 | 26, 27, 25 |
| `61655ec`: a batch for each of two loops, fixed overlap | 331, 311, 309 | 111, 109, 110 | 391, 283, 680 |
| One batch for all loops, overlap after twice the mean latency | 346, 322, 342 | 81, 80, 84 | 44, 24, 36 |
| That, with affinity: up to four volumes, for 2 s each | 341, 333, 327 | 72, 74, 75 | 25, 22, 22 |
| That, with a hold of 4 ms instead | 349, 339, 332 | 83, 79, 78 | 39, 53, 21 |
| That, with both | 348, 325, 319 | 68, 66, 66 | 33, 20, 21 |
| `6a2e6f6`, beside `e633fd4` | 332, 303, 308 | 83, 82, 95 | 27, 25, 256 |
| `e633fd4`: affinity | 315, 325, 321 | 77, 76, 77 | 24, 27, 22 |
| With a hold of 4 ms, for up to 8 bodies | 293, 310, 316 | 65, 68, 68 | 24, 23, 22 |
| With a hold of 8 ms, for up to 16 bodies | 268, 270, 269 | 44, 44, 44 | 17, 16, 17 |

| 80 gateways, 24 owners, 64 storage servers, at `61655ec` | Storage, µs | p99, ms |
|---|---|---|
| One batch for all loops | 138, 154, 151 | 692, 118, 131 |
| With affinity and the hold of 4 ms | 104, 106, 105 | 48, 44, 56 |

- **The goal of 250 µs is missed.** A write costs what its socket writes cost: about 1.3 at the gateway, of which 0.5 go to storage servers and most of the rest to owners.
  The disk's 20,000 syncs/s already limit appends to one for four writes, so one append in flight had little left to merge. Only a timer merges more.
- **The hold** made a batch wait for as many bodies as were in progress when the previous one ended. A lone client never waited, and my guess was that a few closed-loop
  writers would fall into step and not wait either. They do not: eight writers got 2,080–2,210 creates/s with the 4 ms hold, and 2,960–3,180 without. It is removed.
- **One append in flight is wrong on a slow network.** On separate machines at 200,000 writes/s of 8 KB, the fixed overlap had a p50 / p99 of 55 / 139 ms against 64 / 162, for 17.6 storage cores against 14.2 (one run of 20 s each).
  So a batch of 64 KiB or 16 bodies overlaps after 4 ms, and only a smaller one waits for twice the mean latency.
- **Affinity by time alone** let equal servers with small disks drift apart until the rebalance started. It also ends after a 16th of the volume.
- **Affinity was blind to load.** In the simulated overload of the storage servers, one of them stayed near saturation afterwards. A batch whose volume has taken 10 ms now compares it with one other.
  Of 24 seeds of `TestOverloadOfEachRoleKeepsGoodputAndOwnership/storage`, 3 then exceed its limit on the p99 after the overload, and the worst p99 is 142 ms. Random volumes without affinity: 8, and 388 ms.
  Three comparisons were worse (11, and 256 ms), and so was forgetting a latency sooner (7, and 395 ms).
- **A lone client's p99 was 20 ms** in these runs, against 2.4 ms, and batching was the wrong suspect. The thread that woke a parked loop left Go's poller unattended, so a second
  parked loop waited for Go's monitor thread. One `runtime.Gosched` in `eventloop/poller.go` took it from 21 to 4 ms on a busy machine.

At `97f1b87`, which precedes only the comparison of volumes, the machine's host was busy, and its cores waited for 27–101 s in each run:

| | `6a2e6f6` | `97f1b87` |
|---|---|---|
| 40, 6 and 24: CPU for each write, µs | 290, 290, 322 | 316, 314, 308 |
| 40, 6 and 24: p99, ms | 1,327, 995, 301 | 48, 44, 32 |
| 80, 24 and 64: p99, ms | not run | 2,621, 74, 54 |
| One client: median, ms | 1.74, 1.70, 1.62 | 1.75, 1.78, 1.56 |
| Eight clients: creates/s | 2,217, 2,835, 3,071 | 2,196, 2,760, 2,844 |
| Eight clients, 16 objects of 64 MiB: MiB/s | 365, 349, 475 | 630, 770, 672 |

The run with 2,621 ms completed 55,700 writes/s, so it was working off a backlog from its 2 s of warm-up. The cause of that backlog was not examined.

## When to repeat an append

In the first run at full scale, two gateways had saturated links. Every append was slow there, so each was sent again, until the gateways held 22 GB of queued frames.
The second release limited hedges to a tenth of the appends, but still repeated anything older than 400 ms, which is an ordinary delay under overload.

A call is now overdue after four times the mean latency, with no upper limit. An append's sample is at most four times the faster server's latency, so one slow disk does not raise the mean.
An overdue call is hedged within the budget of `rpc.Health`. Failover needs no budget if the server is silent, or has acknowledged nothing for that long and at least 400 ms.
With every sync at 100, 300 or 700 ms, `TestCallsToBusyServersAreNotRepeated` sees no repeat once the mean has settled.

`rpc.Health` cannot see a disk, since a server answers probes while its disk is slow. So the client still avoids a server for a second after an overdue or failed call.
Its pings, doubling penalties and hedge debt are gone, and 6 of its 17 options remain.
