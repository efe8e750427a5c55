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
