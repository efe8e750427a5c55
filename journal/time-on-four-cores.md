# Where the time goes on four cores

## Problem

With 10 million objects, four cores met a p99 of 25 ms at 12,000 writes/s and not at 16,000/s. [The disk's slow state](tail-at-ten-million.md) explained the worst runs, but not a median of twice the floor's.
Earlier trials of the waits had shown no gain, since the machines' speed drifts by more than any of them.

## Method

The machines are idle 32-core AMD EPYC virtual machines without AVX-512, with ext4 without a journal. `tenure up` had four cores, and the load 16 others. A temporary patch recorded the monotonic time of each stage
of every fourth put, of every commit and of every synced write. A script joined those, and added `/proc/stat`, `/proc/diskstats` and, in some runs, `perf`.

**Variants took turns every 0.4 s in one running cluster.** Their p50 and p99 are pooled from the gateways' records, and so are about 1 ms below a client's. "Slice p99" is the median of the slices' p99s.
A pooled p99 rests on few events, so trust the other two columns. Each row was measured once. Most comparisons use bodies of 4 to 6 KiB, which avoid the disk's slow state. Four runs on hosts with steal time are omitted.

## Before

This is `39822e4b` with 10 million objects, at 16,000 writes/s of 8 KiB for 30 s. Clients saw a median of 10.3 ms and a p99 of 24.4. On an empty store the stages were the same within 0.5 ms, apart from the tail.

| Stage of a put, ms | Typical (40th to 60th percentile) | Slowest 1% | Limit: the operation on idle cores |
|---|---|---|---|
| Input and admission | 0.1 | 0.1 | 0.1 |
| Wait for an append | 1.2 | 2.1 | 0 |
| Append | 1.8 | 4.0 | 0.7 |
| **Wait for a log batch,** in the transport and in the owner | **4.3** | **11.3** | 0 |
| Log put | 1.2 | 4.8 | 0.5 |
| Wait for the copies | 0.2 | 0.7 | 0 |
| Fence get | 0.5 | 3.2 | 0.2 |
| Reply | 0.2 | 0.8 | 0.1 |
| All | 9.5 | 26.9 | 1.6, estimated from a lone client's median of 1.9 |

| For each operation | Gateways | Owners | Storage | Backend | All | Limit |
|---|---|---|---|---|---|---|
| User time, µs | 38 | 19 | 8 | 9 | 74 | |
| Kernel time, µs | 29 | 12 | 32 | 12 | 85 | 43 for both |
| Threads that wait for a core, mean | 0.1 | 1.1 | 1.6 | 1.0 | | |

The gateways' cores were 43% idle, and the servers' 20%. So a put mostly waits: 5.5 ms for two batches, and the rest largely for a core.

| Synced writes | Each second | KiB for each operation | p50 / p99, ms |
|---|---|---|---|
| Extents (the bodies need 16 KiB) | 2,616 | 16.35 | 0.8 / 2.7 |
| Journals of log witnesses | 1,925 | 0.77 | 0.5 / 1.8 |
| Log class | 1,967 | 0.87 | 0.5 / 2.0 |
| Index class | 104 | 1.08 | 1.2 / 4.6 |
| The device, with the file system's metadata | 13,600, and 5,400 flushes | 20.4 | 0.1 on average |

## Causes, and each change by itself

**1. A put waited twice for the same commit.** The transport held a frame until the owner had answered the previous one, and the owner then held it until its next batch.
Now a frame of 1 KiB leaves at once. Pairs with few requests, for which [the hold](transport.md) was built, still wait.

**2. Appends and log batches had different limits,** of 16 bodies and 128 decisions. So appends stayed small, while the interval of the log could reach 8 ms exactly when requests were late already.
A fixed cost *c* for each batch, against a wait of half an interval for each request, gives a best interval proportional to the square root of *c* over the rate. One constant fits both kinds.

| 20,000/s of 5 KiB, empty store | p50, ms | Slice p99 | p99 | Wait for a log batch | Servers' idle time |
|---|---|---|---|---|---|
| Before | 9.2 | 19.0 | 19.2 | 4.5 | 18% |
| Only the hold's limit | 7.6 | 14.3 | 15.9 | 2.9 | 21% |
| Only the new pacer | 8.4 | 14.1 | 19.2 | 3.3 | 20% |
| Both | 7.7 | 14.3 | 20.7 | 2.4 | 21% |
| Both, and background work yields | 7.6 | 14.1 | 15.7 | 2.4 | 21% |
| The interval is always the square root; 1.5 times that | 7.8; 9.5 | 14.8; 15.2 | 17.2; 18.6 | 2.5; 3.4 | 27%; 36% |

Either change takes 5 ms from the tail, and together they take no more. The pacer also saves CPU time: a write cost 329 µs instead of 462 at 4,000/s, and 256 clients got 29,000 creates/s instead of 26,000.
Its first factor, 12 plus the concurrent requests, cost 8 clients a quarter of their rate (2,049 against 2,741), and twice the requests cost 32 clients a fifth (5,170 against 6,379). So the factor is the larger of 12 and their number.

**3. The time slice of 0.3 ms did not apply to background work.** These kernels end a slice only at a tick, every 4 ms, and `SCHED_BATCH` lets no waking thread preempt. Two spinning processes switched 277 times a second.

| A thread wakes on a core on which another computes | Its wait: median, ms | p99 |
|---|---|---|
| `SCHED_BATCH`, 0.3 ms | 1.61 | 3.48 |
| The other calls `sched_yield` every 0.1 ms | 0.06 | 0.16 |
| **The other reads its thread's CPU time every 0.1 ms** | 0.07 | 0.30 |

Reading that clock makes the kernel update the slice. Unlike `sched_yield` it forfeits nothing, so a flush keeps its share of a saturated core. `sched.YieldToRequests` does that, and yields Go's processor too.
Merges, flushes, scans, checkpoints of value logs and the hashing of large bodies call it. **In a cluster its gain is not resolved:** with 6 million objects the slice p99 was 17.1 ms with it and 16.2 without.
Yielding Go's processor took the loops' waits of over 4 ms for it from six to four in 14 s, and the slice p99 from 21.7 to 20.5. My guess had been that this was the main cause.

**4. The main cause of the tail was that owners lost their core within a turn.** An owner's turn takes about 0.6 ms, so its slice ends at one of its socket writes. A trace of the scheduler shows it then waiting for up to 15 short turns of other
servers, at times beside an idle core. In 28 s, owners had 298 turns of over 4 ms, and the slowest 1% of the puts spent 8 ms in a fence get that needs 0.2.

| 20,000/s of 4 KiB, 4 million objects | p50, ms | Slice p99 | p99 | Owners' turns over 4 ms | Gateways' idle time |
|---|---|---|---|---|---|
| Unchanged | 9.9 | 24.3 | 28.4 | 84 | 37% |
| Slices of 0.9 ms; of 2.7 ms, with `sched_yield` | 9.8; 9.7 | 25.4; 21.6 | 33.9; 25.9 | 77; 16 | 37% |
| `SCHED_NORMAL`, 0.9 ms | 10.9 | 25.1 | 30.4 | 76 | 37% |
| All servers may use the gateways' cores | 8.5 | 17.2 | 20.9 | 4 | 9% |
| **Only the owners may** | 8.2 | 14.8 | 26.7 | 51 | 18% |

So a gateway now lends its cores to the owners while it has time to spare. [Earlier trials](core-placement.md) shared cores at rates that saturate the gateways, and there it still does not.
Long slices need `sched_yield` in background work, which would then get a thirtieth of a saturated core.

**5. Relocation was not paced.** At 12,000/s, a minute after a start, the index class wrote 5.6 KiB for each operation instead of 1.1, and the p99 of the worst seconds rose from about 19 ms to 43.
Each round now copies the share of the excess garbage that one round is of `RelocationAge`. The excess grows until that rate matches the commits', so no rate is estimated. Its gain by itself was not measured.

**6. All shards merged at once,** since they fill at equal rates. On many machines, that raised the mean put from 59 to 102 ms for up to 80 s. The ratio of a large merge now varies with the size of its largest run. These figures are from
`TestShardsThatFillEquallyMergeAtDifferentTimes`, a model of 256 shards, and were not confirmed on many machines.

| Ratio | Merged bytes for each flushed byte: mean | In the worst period | Most runs of a shard |
|---|---|---|---|
| 6 | 2.71 | 262 | 16 |
| 4.5 to 7.5 | 2.18 | 7.4 | 24 |
| **4 to 6** | 2.41 | 7.8 | 16 |

### Tried, and not kept

- **`fallocate` of 8 MiB ahead of an extent** took 0.2 ms from an append, and gave the servers 2% more idle time. That does not pay for unused space in every extent.
- **Reads into huge pages** showed no consistent gain in four pairs of `cache` runs.

## Real sizes

`cache` had seemed slower than in the third release. In two new pairs it was not: the p99 at 16,000/s was 36 and 33 ms against 45 and 28, and at 24,000/s 85 and 137 against 350 and 217. Both builds saturate there, and runs of 5 s vary that much.
The trace found three costs.

- **Nearly every byte came from a disk,** since only bodies of up to 256 KiB were cached. A segment of a large body now enters the cache at its second read. At 20,000/s the disk read 211 MiB/s instead of 532, storage servers took 28 µs instead of 35,
  and the p99 was 27 ms instead of 32. The whole cluster's CPU time stayed at about 161 µs.
- **A gateway with one core hashed large uploads in a second thread,** which only adds a copy. It now does so only with a free core. That change alone showed no gain.
- **Page faults are the largest part of the tail in the first 15 s,** while the cache fills and the heap doubles. They took 24% of a core, and 60% during the slowest requests. Afterwards the tail follows the MD5 of uploads of 10 MB,
  which takes a gateway's only core for 25 ms. The load generator's own delay has a p99 of 7 to 12 ms under this load.

## After

[Another entry](figures-of-dfb4f638.md) has the runs of 30 s with 8 KiB. **They show no gain:** at 16,000/s the p99 was 23, 506, 55 and 153 ms, against 25, 51 and 26 before. The three bad runs had 2 to 21 seconds of the disk's slow state.
Each of them followed other writes to its disk, and I did not swap the order, so it is open whether the new build provokes that state. Its first runs after a fill also wrote 23 to 24 KiB for each operation instead of 21, and its owners took 43 to 46 µs instead of 32.
Later runs wrote 20 to 21. Merges that the varied ratio leaves due after a fill are the likely cause, and that was not traced.

The table was repeated once, at `2ae8b99b` for 20 s. Half of that run had the slow state, so it shows what that does, and not what the changes do.

| ms | Input | Wait for an append | Append | Wait for a log batch | Log put | Copies | Fence get | Reply | All |
|---|---|---|---|---|---|---|---|---|---|
| Typical | 0.1 | 2.0 | 2.5 | 3.6 | 1.7 | 0.1 | 0.5 | 0.3 | 10.8 |
| Slowest 1% | 0.3 | 2.3 | 104.7 | 23.8 | 42.2 | 0.1 | 1.2 | 2.7 | 177.4 |

The roles took 69, 35, 33 and 21 µs, and the cores were 28 to 38% idle. The device wrote 19.6 KiB for each operation, in 10,800 writes and 3,500 flushes a second. Extents had 1,815 synced writes a second, with a p99 of 20 ms.
**The p99 of each second was 19 to 230 ms in the first eleven, and 12 to 20 in the last nine,** after the disk had recovered. Before the changes, the seconds of a run without that state had 15 to 33, apart from its last, partial one.

A second run switched the owners' use of the gateways' cores, on a host that withheld a fifth of the time. It lowered the median from 47 to 30 ms, and the p99 from 208 to 142.

### A comparison with equal rest

`3afc8791`, `89d4b9d6` and `7f9a478` were to rotate in a Latin square on another machine, with `scripts/bench-cores` and the load generator of `3afc8791`. Nine runs on growing stores exceed the disk,
so each run began with a new copy of its build's store of 10 million objects. **That was a mistake: the two newer builds refuse to start from a copy without `tenure restore`.** So only `7f9a478` ran, and the question stays open.

Each run of 30 s began 40 s after the copy was synced. The closed loops ran within that rest, for 3 s each. No run had a failed request or a wrong answer.

| `7f9a478` | Operations/s | Median, ms | p99, ms | CPU for each, µs |
|---|---|---|---|---|
| `publish:16000` | 16,538; 16,546; 16,462 | 7.9, 6.7, 8.1 | 20.6, 16.4, 19.6 | 201, 188, 194 |
| `closed:8` | 2,619; 2,766; 2,633 | 2.9, 2.8, 2.9 | 5.9, 5.0, 5.9 | 867, 811, 844 |
| `closed:32` | 7,183; 7,279; 6,772 | 4.3, 4.3, 4.6 | 7.9, 7.6, 7.9 | 368, 367, 385 |

The disk wrote 311 to 320 MiB/s during `publish`, and had no slow second. These p99s are below all of the newer builds' at that rate, and the closed loops are faster than this release's 2,300 and 5,400 creates/s.
But the machine and the rest differ, and the same build had [255 to 606 ms](figures-of-a4729481.md) in an earlier comparison. So this neither shows nor excludes a regression.

To repeat it, use no copies. A filled store takes 11 to 12 GiB and each run adds about 10, so three builds need about 130 GiB. Three fills at once took 180 s.

A second attempt used no copies and 3 million objects, on one idle machine, in the order new, old, old, new, new, old. No request failed, and no answer was unprotected.

| | `3afc8791` | `89d4b9d6` |
|---|---|---|
| `publish:16000`: median, ms | 7.9, 7.9, 13.9 | 10.0, 10.5, 10.1 |
| Its p99, ms | 15.0, 14.5, 30.3 | 21.5, 26.1, 21.5 |
| Its seconds with a slow disk | 0, 0, 23 | 0, 0, 0 |
| Its CPU time for each operation, µs | 173, 176, 144 | 161, 163, 166 |
| `closed:8`, creates/s | 2,489; 2,494; 2,535 | 2,008; 2,134; 2,210 |
| `closed:32`, creates/s | 5,254; 5,742; 6,442 | 5,265; 5,909; 5,625 |

Without the slow state, the changes take about 7 ms from the p99 for 7% more CPU time, and few clients are not slower. The slow state again came only in a run of the new build, so it stays open whether that provokes it.

## What stands in the way

- **The disk.** The bodies are 16 of the 20 KiB, so no saving elsewhere moves the slow state by more than a fifth. 10,000 writes/s per core would need 625 MiB/s, and the disk sustains 450.
  A test program overwrote 256 MiB at 700 MiB/s for 16 s, and then appended 330 MiB/s for 44 s, in writes of 256 KiB and with a p99 of 1 to 2 ms. [Another machine](tail-at-ten-million.md) slowed down under such appends.
  So neither the rate nor the count of writes alone explains the state: 19,500 device writes and flushes a second did not cause it, and it lasted through 12,700.
- **The gateway's 65 µs** limit two cores to 30,000 writes/s. Socket calls and `epoll_pwait` are 34% of it, hashes 14% and copies 6%. No other function has more than 1.5%.
  Of a lookup's 35 to 42 µs there, 39% are those calls.
- **A serial writer** pays for three syncs that the floor lacks, and **a wide cluster** for a frame in each direction for each request. Neither changed.

## Unprotected answers

Three runs had some. In two, the host withheld over a quarter of the servers' time. In the third it withheld none, but the disk had two slow seconds, and the p99 was 506 ms. A copy and a round each time out after 250 ms,
and here all witnesses share one disk. So a stall of the whole machine or of that disk is the likely cause of the earlier ones too.
