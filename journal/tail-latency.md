# The tail of create latency

## Problem

At 50,000 creates/s the median was 12 ms and the p99 was 36–123 ms. Within the goal of 25 ms, the best rate was 30,000/s, where a create costs almost
twice the CPU time. Some sweeps missed 25 ms even at 20,000/s. The guess had been that [pacing](pacing.md) cost the latency. It was wrong.

## Method

Percentiles had hidden the causes. A temporary build recorded the start and end of each stage in every process (upload, disk write, sync, log put,
fence get, flush, garbage collection), the load generator included. On one time axis, the slow requests formed a few spikes, and each spike began with one event.

The figures are from 32-core AMD EPYC virtual machines with one virtual disk.

## Causes

**1. The load generator's garbage collection.** It stalled every request for 44–79 ms, and the burst that followed took the disk half a second to clear.
Each of thousands of workers kept a body buffer, which grew to the largest size that it had sent. Bodies now come from a pool, and a ballast spaces the collections.
This corrected the measurement, and did not make the store faster. With no other change, the p99 at 50,000/s and 500,000 objects was 23–26 ms.

**2. Large writes filled the disk's queue.** The device has 128 tags and no indirect descriptors, and each physically contiguous range takes one descriptor. Four writers
of 512 KiB with `O_DIRECT` and `fdatasync`, beside three of 16 KiB, in a small C program (two runs each):

| Source of the large writes | MiB/s | Median of a small sync, ms |
|---|---|---|
| Scattered 4 KiB pages | 502–639 | 3.1–3.9 |
| A huge page | 1,020–1,294 | 1.6–2.4 |

Storage servers now copy a large append to a huge page first, for 1–2 µs per create. `fallocate` doubled the median in the same program, and was dropped.
An earlier trial of huge pages had looked only at CPU time.

**3. Pebble flushed at full speed,** on three replicas at the same moment, since they receive the same bytes. Table and blob files now grow at 16 MiB/s
plus twice the rate of commits. The first version also paced during a write stall, when no commit gives credit, and so prolonged it. The [audit](audit.md) found that.

**4. Owners flushed a shard each at the same moment:** 1.5 MB each, on three replicas, within 40 ms. A throttle by bytes, at twice the rate of the log, replaced the pause between shards.

## Each change

p99 in ms, three alternating runs, each row including those above it. The load generator is the corrected one.

| Build | 50,000/s, 500,000 objects | 60,000/s, 300,000 objects |
|---|---|---|
| Servers unchanged | 23.5, 23.1, 26.4 | |
| Huge pages | 31.2, 24.3, 24.4 | |
| Paced Pebble | 31.7, 22.0, 19.5 | 278, 38.1, 27.0 |
| Throttled index flushes | | 34.0, 28.6, 31.1 |

No single server change shows a gain beyond the noise here. These machines had just started, so their pages were probably still contiguous, and no merge ran.
Together, with 10 million objects, they do (`fe183da` against `b14c818`, alternating, with the same load generator):

| Creates/s | Before | After |
|---|---|---|
| 20,000 | 24.8, 12.2, 53.2 | 13.6, 12.6, 14.1 |
| 30,000 | 23.8, 38.9, 46.1 | 26.0, 15.5, 17.2 |
| 40,000 | 29.7, 36.9, 21.0 | 21.5, 27.8, 22.8 |
| 50,000 | 1,909, 23.6, 721 | 21.6, 22.3, 1,491 |
| 60,000 | 31.7, 5,177, 38.7 | 4,194, 21.4, 23.9 |
| Runs within 25 ms | 5 of 15 | 11 of 15 |

CPU time did not change beyond the noise. The runs above 700 ms were not traced. In the four traced runs like them, uploads took 750–1,100 ms at the p99. `dd` also slows down after about 12 GiB.

## A wrong guess, and what is left

- A stall of 20 ms every 2 s looked like Pebble's flush of the log, which has that period at 50,000/s. It survived the pacing. The guest reports free pages to its host every 2 s,
  and machines that keep their memory do not show the stall. That is the likely cause; reporting was not switched off to confirm it.
- A collection in a gateway takes 14–20 ms, about every 10 s. One in the load generator still takes about 60 ms, once in a million requests or so.
- One spike of about 40 ms recurs at the same point of most runs. The replacement of full volumes is a suspect.
- At 80,000/s the median was 91 ms while the disk kept up, so the gateways are the next limit.
- Copying bodies straight into the batch would save about 2 µs of 175, by estimate. It was not built.

## On four cores, where the servers share two

With 10 million objects, 20,000 writes/s had a p99 of 24 to 38 ms. The metadata, storage and backend servers kept their two cores 85% busy, so the guess was that a write had to become cheaper.
It was wrong. Those cores are about 90% busy at every rate from 12,000 to 20,000/s, because a batch is whatever arrived during the previous one: time that is saved forms more and smaller batches.
The tail comes from background work that is concentrated in time.

**Method.** `tenure up` had four pinned cores of a shared machine, and the load two others. The data was on tmpfs, so a temporary build delayed each synced write by 0.25 ms plus 1 ms for each MB,
and made storage servers overwrite one MiB. The load was creates of 4 KiB without signed bodies. The generator logged every request, and `perf` sampled all six cores on the same clock.
A core's speed varied by a factor of two within minutes. So small changes were switched every 0.5 s inside one run, and the requests were grouped by variant.

| What ran during the slow requests | Change | Its own result |
|---|---|---|
| Every 11 s, all three owners flushed all shards within 2 s. With the merges, index puts and truncation that followed, the median rose from 10 to as much as 52 ms | `481f3ec`: shards are flushed in turn, over the whole period | See the next table |
| A flush, merge or collection kept a core for 3 to 5 ms, and each step of a write waited behind one | `2fa1470`: a time slice of 0.3 ms | In four runs, the p90 went from 42 to 20, 20.1 to 19.3, 15.0 to 13.7, and 10.5 to 13.3 ms. So it helps on a slow machine at most |
| Go preempted each loop every 10 ms, with a signal and a second thread | `cf8bfc1`: the loop yields first | In four pairs, the median went from 9.1 to 8.8, 8.1 to 7.6, 6.2 to 6.4, and 6.7 to 6.5 ms |
| A storage server faulted a huge page on its loop, for 5 to 35 ms. The appends behind it each needed another, so one stall lasted 200 ms | `ffa1fb2`, `3fab4c1`: a goroutine takes the fault, and four appends share a page | The longest such burst in a trace fell from 201 to 64 ms with the first. The second was not measured |
| The three replicas purged their tombstones together, every 5 s for 70 ms | `2bb80ac`: a pause after each page | The next trace had no such burst |
| A fence get searched a cold tree for 15 µs; a value log's checkpoint was copied into fresh pages | `fb764d8`, `f64fa04` | 3% and under 1% of a backend server's samples before. Not measured afterwards |

Three alternating runs of 24 s at 16,000/s. The last row also has the gateways' changes of the same period.

| Build | Median, ms | p99, ms | CPU for each write of owners, storage and backend, µs |
|---|---|---|---|
| `7a4c9e0` | 6.6, 6.4, 7.3 | 20, 32, 46 | 47–48, 25–26, 42–43 |
| With only the staggered flushes | 5.5, 6.0, 5.9 | 20, 31, 16 | 45–46, 25–26, 42–43 |
| With all changes | 5.4, 5.6, 6.0 | 16, 18, 19 | 45–46, 25–26, 42 |

At 20,000/s the last build had 23, 31 and 31 ms. Staggering has a cost: a takeover now always replays about one period of the log, where it replayed between none and 1.4.

`widecolumn` had seemed slower than `ordered`, but those figures came from different machines. On stores of a million objects at 16,000/s, alternating, its p99 was 15, 20 and 15 ms against 16, 15 and 145, with equal CPU time.

### Tried, and not kept

| Change | Result |
|---|---|
| At least 4 ms between log batches | Owners took 10% less CPU time and the backend 17% less. The median stayed at 12.1 ms, and the p90 did not fall |
| At least 2.5 ms between appends | A median of 11.6 ms against 12.1, within the noise |
| The next put starts beside the fence get, and shares its frames | Medians of 9.3 against 9.1 ms, and 6.8 against 6.5. The cycle is shorter, so there are more syncs |
| Log puts go to two replicas | 9.2 against 9.1 ms |
| A gateway holds no frame of four or more requests | 5.8 against 6.5 ms, with an equal p99 |
| Merges at a half or a third of their rate while runs are few | A p99 of 38, 21 and 26 ms against 23, 31 and 31, at 20,000/s |
| Huge pages for the owners' heaps | One owner took 4–10% less time than its neighbours. But each fault stalled its loop for up to 35 ms while the heap grew, and those became the largest part of the tail |

**Reads** gained no CPU time. At 30,000 Zipf lookups/s the p99 was 20, 13 and 10 ms against 31, 51 and 19, and a lookup cost owners 29–32 µs and the backend 17–19 µs in both builds.
Fence gets follow each other without a pause, so they fill the servers' cores as commits do. A quarter of the backend's time reads and verifies a whole chunk of 64 KiB for one block.
In the one trace, the gateways and the load generator were the limit.
