# Figures of `a4729481` on one machine

"This release" is `a4729481`, and "the third" is `7f9a478`. They alternated three times, by [the manual's method](../docs/performance.md#method), and cells list every run. A run marked † had unprotected answers or retries.
The floor is a program with the same processes, hashes and syncs, but no index, authentication or failure handling. It ran between the two builds, with creates only.

## Writes on four cores

These three runs of the command above shared one store, and alternated with no other build.

| `publish`, writes/s | Median, ms | p99, ms | CPU for each operation, µs |
|---|---|---|---|
| 12,000 for 30 s | 10, 9, 9 | 22, 21, 21 | 210, 205, 204 |
| 16,000 for 30 s | 13, 13, 17 | 50, 123, 117 | 167, 163, 159 |

With 2 million objects and on another machine, [`220fb29e`](figures-of-220fb29e.md) had lower p99s at both rates. The cause is not traced.

In the comparison below, on a second machine, each round began with a new copy of the filled store, and ran its build's rows in order. That copy has 9 GiB, and so probably used up the disk's burst allowance for both builds.
The floor's runs were shorter and followed no copy.

| `publish`, writes/s | Build | Median, ms | p99, ms | CPU for each operation, µs |
|---|---|---|---|---|
| 16,000 for 30 s | This release | 19, 10, 16 | 92, 33, 375† | 150, 163, 151 |
| | The third | 7, 15, 7 | 420, 255, 606 | 185, 166, 184 |
| | The floor, 10 s | 4, 5, 4 | 8, 16, 8 | 154, 150, 152 |
| 20,000 for 30 s | This release | 16, 15, 17 | 65, 926†, 260 | 137, 135, 138 |
| | The third | 16, 9, 13 | 346, 67, 248 | 150, 151, 156 |
| | The floor, 10 s | 5, 5, 5 | 10, 9, 9 | 131, 126, 126 |
| 24,000 for 30 s | This release | 61, 27, 50 | 1,311†, 619, 938† | 112, 116, 108 |
| | The third | 45, 64, 25 | 522, 672, 565† | 138, 130, 135 |
| | The floor, 10 s | 5, 6, 5 | 11, 40, 10 | 111, 89, 109 |
| 24,000 for 8 s | This release | 13, 19, 13 | 97, 217, 26 | 122, 121, 120 |
| | The third | 36, 9, 37 | 198, 27, 418 | 132, 137, 132 |
| 28,000 for 8 s | This release | 342, 23, 283 | 815, 73, 590 | 93, 116, 90 |
| | The floor | 6, 6, 5 | 11, 344, 119 | 97, 90, 96 |
| 32,000 for 8 s | This release | 50, 1,909, 29 | 132, 3,162†, 95 | 110, 98, 102 |
| | The floor | 573, 5, 1,098 | 1,106, 11, 2,114 | 61, 87, 53 |
| 20,000 for 8 s, after a restart with TLS between nodes | This release | 45, 21, 29 | 500, 50, 91 | 143, 162, 136 |

This release's five marked runs had 271 to 4,009 unprotected answers each. The runs with a median above 250 ms fell behind the offered rate.
On an empty store and for 2 s, `3b1c2ad1` had a p99 of 69, 22 and 24 ms at 24,000/s.

| At 20,000/s for 30 s | Build | Gateway | Metadata | Storage | Backend |
|---|---|---|---|---|---|
| CPU for each operation, µs | This release | 64–68 | 26–27 | 27–29 | 15–17 |
| | The third | 75–84 | 25–28 | 21–24 | 20–25 |
| | The floor | 52–55 | 19–20 | 28–29 | 26–27 |
| Largest resident set, MiB | This release | 384–521 | 171–179 | 80–142 | 203–204 |
| | The third | 512–545 | 165–167 | 87–103 | 203–204 |

The gateways take half of the CPU time, and each has [one core](../docs/architecture.md#nodes-that-share-a-machine). Batches grow with the load, so a write costs less at a higher rate.
`scripts/bench-commit` measures the commit with many owners, packet loss and a slow disk: see [the journal](log-copies.md).

**A full cache** of 1 GiB (`steady:16000`, at `dde51c65`) had a p99 of 24, 255 and 66 ms in runs of 10 s, with the disk past its burst allowance. This release has no longer run.
[The journal](refresh-bursts.md) has the causes of that tail.

## Reads on four cores

`read` looks up 200,000 objects in a Zipf distribution, and 30% of its lookups name an absent key. `cache` has ten lookups for each create, with the sizes of a real build cache, whose mean is 47 KB.

| Operations/s | Build | Median, ms | p99, ms | CPU for each, µs |
|---|---|---|---|---|
| `read`, 50,000 for 10 s | This release | 4, 3, 6 | 34, 25, 40 | 71, 72, 71 |
| | The third | 29, 2, 4 | 195, 39, 36 | 69, 72, 72 |
| `read`, 65,000 for 10 s | This release | 8, 11, 7 | 38, 39, 51 | 56, 57, 56 |
| | The third | 18, 5, 7 | 68, 97, 53 | 57, 56, 55 |
| `cache`, 16,000 for 5 s | This release | 4, 6, 6 | 31, 42, 37 | 194, 202, 193 |
| | The third | 4, 4, 4 | 22, 21, 28 | 198, 192, 196 |
| `cache`, 24,000 for 5 s | This release | 22, 16, 9 | 164, 77, 60 | 150, 153, 141 |
| | The third | 13, 6, 10 | 84, 39, 52 | 143, 145, 147 |

Both builds completed these rates with 3.1 to 3.7 busy cores, and higher rates were not tried. **This release's p99 under `cache` is higher in every pair.**

## A wide cluster

This is a closed loop of 1,024 clients that create 1 KiB for 5 s, on an empty store. 40 gateways, 24 metadata servers and 24 storage servers share 24 cores, and the load has 8.

| Build | Creates/s | p99, ms |
|---|---|---|
| This release | 63,100; 60,900; 54,000 | 29, 28, 32 |
| The third | 50,400; 54,500; 51,700 | 37, 32, 33 |

## One key

These are closed loops of `tenure bench --workload manifests --keys 1 --one-writer-each` with 8 KiB, for 3 s on four cores.

| Replaces/s | This release | The third | The floor's serial creates |
|---|---|---|---|
| One serial writer | 568, 520, 620 | 494, 764, 664 | 938, 874, 913 |
| One [pipelining](../docs/pipelining.md) writer, `--pipeline-depth 128` | 8,972; 9,148; 9,989 | 543, 874, 794 | |

Competing writers of one key get a few hundred replaces/s in all. [Patches](../docs/patches.md) have no such limit.
