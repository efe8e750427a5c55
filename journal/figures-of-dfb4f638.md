# Figures of the sixth release on one machine

This was the manual's page before [the seventh release's runs](seventh-release-comparisons.md). "This release" is `dfb4f638`.

Tenure's main figure is the rate of successful conditional writes within a p99 of 25 ms, divided by the cores that all servers together were given.
On four cores, with 10 million objects stored, **this release met that limit at 16,000 writes/s (4,000 per core) in only one run of four.** In the others the disk slowed down.
In three runs of three, the previous release met it at 12,000/s (3,000 per core), and the third at 16,000/s on another machine, although it had 255 to 606 ms in an earlier comparison. [With 3 million objects and equal rest](time-on-four-cores.md#a-comparison-with-equal-rest), this release had 15, 15 and 30 ms at 16,000/s, and the previous one 22, 26 and 22. [scale.md](../docs/scale.md) has the figures for many machines.

| Goal | Measured | Result |
|---|---|---|
| 10,000 writes/s per core, twice the third release's rate | See above | Missed |
| With TLS between nodes, 1.5 times the third release's plaintext rate | A p99 of 57 ms at 20,000/s | Missed |
| A p99 of 25 ms in a full cache, for 10 minutes | The previous release had 24 to 255 ms in runs of 10 s | Not measured |
| Twice the third release's rate in a wide cluster | 1.1 times | Missed |
| Twice its lookups, and 1.5 times its rate of `cache` | A lower p99 near saturation, at about the same CPU time | Missed |
| One key, one serial writer: 0.8 of the floor | About 0.6 | Missed |
| One key, one pipelining writer: 5,000 replaces/s | 9,000 to 10,000 on the previous release | Met |

## Method

A 32-core AMD EPYC virtual machine with one disk runs `tenure up` with its defaults (the `ordered` backend) on four cores, and the load on 16 others. Every sync, checksum
and signature is on, and so are merges and collection. For `publish`, the store begins with 10 million objects of 64 bytes, and new objects average 8 KiB.
[benchmarking.md](../docs/benchmarking.md) describes the loads, which check every answer. No listed run had a failed request or a wrong answer.

```sh
scripts/bench-cores DIRECTORY publish:12000 publish:16000    # fills the store on first use; 30 s and 10 GB for each load
```

This release was measured at `d6a10721` and `2ae8b99b`, on two machines. It alternated with the previous release (`89d4b9d6`) or the third (`7f9a478`), under one load generator. Cells list every run, in order, apart from those after one machine's disk had filled.
A run marked † does not count: it had [unprotected](../docs/protocols/witnesses.md) answers, or retried attempts.
The machines' hosts have other tenants, and the CPU time of one write has varied by a factor of 2.4 within a minute. So compare only adjacent runs.

The **floor** is a program with the same processes, hashes and syncs, but no index, no authentication and no failure handling. It shows what the machine allows, and is not part of this repository.

**The disk has a slow state,** which often begins after several GiB at [310 MiB/s or more](tail-at-ten-million.md). That is 16,000 writes/s, and four fifths of those bytes are the two copies of the bodies.
So a long run at such rates measures the disk. A **slow second** is one in which the device's mean write latency exceeded 0.35 ms, instead of about 0.1.

## Writes on four cores

| `publish` for 30 s, writes/s | Build | Median, ms | p99, ms | Slow seconds | CPU for each operation, µs |
|---|---|---|---|---|---|
| 16,000 | This release | 9, 9, 9, 15 | 23, 506†, 55, 153 | 0, 2, 6, 21 | 180, 173, 171, 152 |
| | The previous | 10, 9, 10 | 25.3, 51, 26 | 0, 1, 0 | 167, 158, 160 |
| | The third, [alone on another machine](time-on-four-cores.md#a-comparison-with-equal-rest), after 40 s of rest | 8, 7, 8 | 21, 16, 20 | 0, 0, 0 | 201, 188, 194 |
| 18,000 | This release | 11 | 31 | 0 | 167 |
| 20,000 | This release | 10 | 92 | 3 | 147 |
| 20,000 for 8 s on an empty store, with TLS between nodes | This release | 16 | 57 | 0 | 150 |

**These runs show no gain over the previous release, and most are worse.** In its last three runs at 16,000/s, this release followed other writes to the same disk. Whether it also provokes the slow state is not known.
With bodies of 4 to 5 KiB, which avoid that state, its changes lowered the median and the tail: [the journal](time-on-four-cores.md) has those comparisons, and the time of each stage of a put.

A gateway takes about 65 µs of a write, and has [one core](../docs/architecture.md#nodes-that-share-a-machine). Batches grow with the load, so a write costs less at a higher rate.
On an empty store, closed loops of 8, 32 and 256 clients made 2,300, 5,400 and 25,900 creates/s, in one run of 2 s each.

## Reads on four cores

`read` looks up 200,000 objects in a Zipf distribution, and 30% of its lookups name an absent key. `cache` has ten lookups for each create, with the sizes of a real build cache, whose mean is 47 KB.

| Operations/s, for 4 s | Build | Median, ms | p99, ms | CPU for each, µs |
|---|---|---|---|---|
| `read`, 60,000 | This release | 7, 5, 9 | 48, 18, 116 | 58, 61, 63 |
| | The third, which fell behind | 1,851, 124, 432 | 2,015, 424, 643 | 79, 58, 58 |
| `cache`, 16,000 | This release | 3, 19, 5 | 23, 112, 29 | 193, 183, 193 |
| | The third | 3, 19, 5 | 19, 200, 29 | 197, 203, 207 |
| `cache`, 24,000 | This release | 7, 71, 12 | 39, 676, 55 | 141, 129, 141 |
| | The third | 13, 905, 22 | 48, 3,244†, 223 | 144, 167, 135 |

During the second pair of `cache`, the host withheld 9 to 24% of the cores' time.

## A wide cluster

This is a closed loop of 1,024 clients that create 1 KiB for 3 s, on an empty store. 40 gateways, 24 metadata servers and 24 storage servers share 24 cores, and the load has 8.
In one pair of runs, this release made 59,900 creates/s with a p99 of 29 ms, and the third 55,700 with 31 ms.

## One key

With `tenure bench --workload manifests --keys 1 --one-writer-each` and 8 KiB, one serial writer made 564 replaces/s in one run of 2 s. Beside the previous release, the floor made 874 to 938 serial creates/s,
and one [pipelining](../docs/pipelining.md) writer with `--pipeline-depth 128` made 8,972 to 9,989 replaces/s.

Competing writers of one key get a few hundred replaces/s in all. [Patches](../docs/patches.md) have no such limit.

## A rolling upgrade

`DURATION=5 WARMUP=3 scripts/bench-upgrade 40/24/24` restarts 91 processes of `db6b71ef` one at a time, and finalizes. They share 24 cores and one disk, from an empty store.
The load is an open loop of 1 KiB creates and manifest updates at half of each run's peak: 28,400, 20,800 and 28,800/s. No request failed, and only gateways' restarts caused retries.

| During | Longest request, ms | p99, ms |
|---|---|---|
| No restart | 41, 47, 47 | 27, 29, 26 |
| 3 backend servers | 73, 72, 84 | 41, 46, 49 |
| 24 storage servers | 106, 62, 57 | 44, 37, 28 |
| 24 metadata servers | 692, 183, 156 | 381, 56, 43 |
| 40 gateways | 553, 522, 578 | 305, 215, 291 |
| `tenure upgrade finalize` | 207, 848, 198 | 108, 672, 129 |

The last two rows are too high: each restarted gateway had 23 event loops instead of one.
From `dfb4f638` to `90cfaab9`, the shape 12/4/4 ran on 8 cores and the disk of a busy machine, at 6,600 to 10,900/s. No request failed. The longest took 537, 496, 1,376 and 639 ms, and at most 239 ms during the finalization.
