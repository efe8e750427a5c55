# The tail at 10 million objects

## Problem

On four cores with 10 million objects, `publish` had a p99 of 21 ms at 12,000/s, and of 50 to 123 ms at 16,000/s. The floor had 8 to 16 ms, and an empty store met 25 ms at 24,000/s.
The guess was that the stored objects caused the tail. Mostly they do not: the floor and the empty store had run for at most 10 s, and this disk slows down in longer runs.

## Method

The build is `469c4d70`, on three 32-core AMD EPYC virtual machines (A, B and C), with the servers on four cores. A row's runs of 30 s at 16,000/s followed each other in the same processes.
A temporary script aligned the report's intervals of 100 ms with `/proc/diskstats`, steal time, `GODEBUG=gctrace=1`, the servers' metrics and, in four runs, `perf`. Each row was measured once, in this order.

| Machine | Store | Mean body | Median, ms | p99, ms |
|---|---|---|---|---|
| A | 10 million | 8 KiB | 11, 15, 10 | 29, 44, 80 |
| A | Empty | 8 KiB | 8 | 18 |
| B | Empty | 8 KiB | 12, 14, 14 | 56, 412, 78 |
| B | 10 million, on tmpfs | 8 KiB | 332, 78, 475 | 1,958, 975, 1,737 |
| B | The floor, for 90 s at 16,500 creates/s | 8 KiB | 5 | 65 |
| C | 10 million, with relocation paced at 16 MiB/s | 2 KiB | 7, 8, 9 | 17, 18, 20 |
| C | The same store after a restart, without that change | 2 KiB | 8, 11, 8 | 20, 26, 18 |
| C | Empty | 2 KiB | 8 | 19 |

No run of Tenure had a failed request, a wrong answer or an unprotected answer. So the unprotected answers of earlier runs remain unexplained.

## Causes

**1. The disk has a slow state at about 310 MiB/s,** which is below the known throttle of 450 MiB/s. On A it lasted for 32 of the 90 s. The device's mean write latency rose from 0.1 ms to between 0.4 and 1.1,
the servers' two cores were 34 to 52% idle instead of about 18%, and the median rose from 9 ms to between 15 and 29. At least 77% of the requests above 25 ms were in those seconds.
Both periods ended with their worst second, whose p99 was 96 and 279 ms. An empty store had the same state on B.

It occurs without Tenure. On B, five threads appended 320 MiB/s to five files, in writes of 128 KiB with `O_DIRECT` and `O_DSYNC`. After 26 s, their p99 rose from between 0.7 and 2.4 ms to between 5 and 11,
the device's mean latency rose to about 0.5 ms, and its rate fell to between 240 and 330 MiB/s. It recovered after 38 s. The host's mechanism is unknown: on A the disk also wrote 530 to 690 MiB/s for 8 s at 0.1 ms.
With 2 KiB bodies, or about 160 MiB/s, the state did not occur in 210 s. The floor's run had only 4 s of such latency, with a p99 above 120 ms, so it is not settled whether Tenure's pattern of writes provokes it more often.

**2. Steal time,** on B only. The seconds in which the four cores lost over 200 ms to the host had a p99 of 44 ms or more.

**3. The relocation of value-log segments is not paced.** `runMaintenance` relocates one segment after another. In both unpaced rows with 10 million objects on disk, a burst of writes began about 60 s after the start,
which is `RelocationAge`, and on all backend servers probably at once. On A it added 200 to 370 MiB/s for 8 s, and the median rose from 10 ms to between 12 and 17. On C, the p99 of its seconds was 21 to 34 ms, against about 17.
Its garbage is probably that of the prefill, so a long run may see less of it.

**4. Large merges.** On C, the owners wrote 23 to 44 MB/s of index for 10 s, instead of 3. Those seconds had a median of 10 to 14 ms and a p99 of 18 to 34. Merges of up to 17 MB/s mostly stayed within 25 ms.
The run with 26 ms had both these merges and the relocation.

## What is not the cause

- **A cold start.** With 10 million objects, the first of three runs was never the worst on disk, and its first four seconds on A had a p99 of 16 to 20 ms. Each run had a warm-up of 3 s.
- **The size of the store by itself.** With 2 KiB bodies, five of six runs were within 17 to 20 ms, as the empty store was. An operation cost 150 to 155 µs in both.
- **Garbage collection.** A cycle took up to 48 ms on disk, and coincided with single spikes of 0.1 to 0.2 s. It took at most 2% of a core in the slow intervals of the profiles on A.
- **A lack of CPU time,** in the disk's slow state: the cores were more idle than otherwise.

tmpfs is no control on these machines. The storage servers spent 60 to 80% of a core on copies into new tmpfs pages, which saturated the servers' cores.
Preallocation and checkpoints were not isolated.

## What to change

**Pace the relocation** while space is not low. A sleep after each batch of `relocateValues`, for 16 MiB/s on each server, kept all 90 seconds on C at a p99 of 25 ms or less. It was not kept, since a fixed rate can fall behind the garbage:
the rate must follow that of the commits. By estimate, it takes 5 to 10 ms from the p99 of the affected seconds, and 3 to 4 ms from that of the affected run. The two rows on C are no clean pair, because only the second had large merges.

That does not bring 16,000/s of 8 KiB within 25 ms on this disk. In its slow state, the p99 of every second was at least 26 ms. That needs a disk that sustains the rate, and a comparison needs runs of equal length with the device's write latency beside them.
