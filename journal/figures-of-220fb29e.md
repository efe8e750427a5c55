# The figures of the third and fourth releases on one machine

This was the manual's page before the runs of `a4729481`. "The current release" is `220fb29e`.

Tenure's main figure is the rate of successful conditional writes within a p99 of 25 ms, divided by the cores that all servers together were given.
On four cores, with 2 million objects stored, **the current release met that limit at 12,000 writes/s (3,000 per core) in [three runs of 30 s](#the-current-release-beside-the-third), and at 16,000/s in two of them**, on the `ordered` backend.
The third release met it there at 16,000/s in one. In runs of 10 s with 10 million objects, it had met it at 20,000/s in two of three.
[scale.md](../docs/scale.md) has the figures for many machines.

## Method

A 32-core AMD EPYC virtual machine runs `tenure up` with its defaults on four cores, and the load on 16 others. Every sync, checksum
and signature is on, and so are merges and collection. Objects average 8 KiB. [benchmarking.md](../docs/benchmarking.md) describes the loads, which check every answer.
No run below had a failed request or a wrong answer. The tables give every run, in order.

```sh
scripts/bench-cores DIRECTORY publish:20000 publish:24000    # fills the store on first use; 20 s for each load
```

The **floor** is a program with the same processes, hashes and syncs, but no index, no authentication and no failure handling. It shows what the machine allows, and is not part of this repository.
The machines' hosts have other tenants, and the CPU time of one write has varied by a factor of 2.4 within a minute. So compare only adjacent runs.

## The current release beside the third

These are three alternating runs of `publish` at `220fb29e` and at the third release, `7f9a478`, with 2 million objects stored. Each offers the three rates in turn, for 30 s each.
The figures in the later sections are the third release's, unless they name another commit.

```sh
PREFILL=2000000 DURATION=30 WARMUP=2 SWEEP_RATES="12000 16000 20000" SERVER_CPUS=0-3 LOAD_CPUS=16-31 scripts/bench sweep -- --manifest-ratio 0.025
```

| Writes/s offered | Build | Median, ms | p99, ms | CPU for each write, µs |
|---|---|---|---|---|
| 12,000 | Current | 8.1, 8.0, 8.3 | 17, 16, 17 | 218–222 |
| | The third release | 6.0, 6.0, 6.1 | 17, 13, 14 | 237–242 |
| 16,000 | Current | 9.3, 9.8, 8.4 | 24.6, 34, 16 | 182–185 |
| | The third release | 6.8, 7.0, 6.8 | 19, 35, 557 | 189–193 |
| 20,000 | Current | 13, 26, 13 | 140, 893, 211 | 153–163 |
| | The third release | 9.0, 7.9, 8.8 | 76, 73, 110 | 156–160 |
| | The floor, creates only | 5.1, 4.0, 5.0 | 54, 10, 148 | 114–128 |

At 20,000/s even the floor missed the limit twice, so this machine sets part of those tails. In the current release's second run at that rate, 521 answers were [unprotected](../docs/protocols/witnesses.md), so it does not count. No other answer was.
The median is 2 to 4 ms higher than the third release's, which did not copy its log batches and so could lose writes in a rollback of the backend.
`scripts/bench-commit` measures that cost with many owners, packet loss and a slow disk: see [the journal](log-copies.md).

## Writes on four cores

These are three alternating rounds at `7a93b48`.

| Build | Writes/s offered | Run | Median, ms | p99 of each run, ms | CPU for each write, µs | Of that, the gateways' |
|---|---|---|---|---|---|---|
| The third release | 20,000 | 10 s | 6.3–10.6 | 23, 17, 50 | 160–166 | 72–79 |
| The third release | 24,000 | 20 s | 7.9–15.4 | 461, 20, 42 | 141–145 | 70–81 |
| `7a4c9e0`, on an empty store | 24,000 | 6 s | 7.7–42 | 98, 22, 19 | 130–146 | 71–89 |
| The floor | 24,000 | 3 s | 4.1–6.0 | 10, 11, 8 | 108–111 | 48–53 |

The first run at 24,000/s had 9,117 attempts refused and retried. On a host that withheld two of the 32 cores on average, the floor's p99 was 43 to 137 ms, and the third release
completed 19,700 to 22,000 of 24,000 writes/s, at a p99 of seconds. `widecolumn` has the same CPU time and p99 as `ordered` at 16,000/s, with a million objects on tmpfs.

The gateways set the limit: each has [one core](../docs/architecture.md#nodes-that-share-a-machine), which is full at 83 µs for each of 24,000 writes/s. So a garbage collection or a slower core leaves a queue.
The servers keep their two cores about 85% busy at any rate from 12,000/s, because their batches grow with the load.

**A full cache** (`CACHE_SIZE=4GiB DURATION=600 scripts/bench-cores DIRECTORY steady:16000`, one run at `e640926`) held 15,951 writes/s and 4,560 reads/s for 10 minutes, with a median of 14 ms and a p99 of 122 ms.
A fifth of its seconds had a p99 within 25 ms. The gateways and the servers were 84% and 90% busy. The floor's p99 was 7 ms before that run, and 11 ms after it.

## Reads and one client, on four cores

| Work | Build | Three runs |
|---|---|---|
| 55,000 lookups/s for 5 s, after 6 s of warm-up | `4c6131b` | A p99 of 32, 76 and 16 ms |
| One client's create, median | `03295d0` | 1.58, 1.62, 1.38 ms (the floor: 1.54, 1.34, 1.27) |

The lookups follow a Zipf distribution over 200,000 objects, and 30% name an absent key. At 60,000/s, a cluster that had just started needed over 8 s to clear its first backlog (`3fab4c1`).

## On 24 cores

These are closed loops of 2 s on an empty store at `3cd2b03`, with the load on 8 other cores, in three alternating runs beside the second release, `6a2e6f6`.

| Work | The third release | The second release |
|---|---|---|
| Creates of 8 KiB with unsigned bodies, 1,024 clients, per second | 64,500; 74,600; 74,300 | 66,600; 62,000; 63,400 (changed) |
| Creates of 512 bytes | 96,400; 113,200; 109,100 | 112,200; 99,900; 114,000 (changed) |
| Lookups in 20,000 objects | 163,800; 158,900; 171,900 | 198,400; 173,900; 205,800 (changed) |
| Creates over HTTPS, 256 clients | 33,200; 31,100; 33,700 | 28,900; 28,700; 27,700 |
| Creates by aws-sdk-go-v2 with its default checksums, 256 clients | 21,200; 21,900; 21,500 | 21,700; 21,000; 21,400 |
| One client's create of 64 MiB, median | 259, 254, 266 ms | 330, 313, 334 ms |
| Replaces/s of one key, 1 writer | 477, 498, 518 | 511, 519, 536 |

"Changed" is the second release with one line changed, so that its gateways use all of their event loops, as the third release's do. As released, it reached about half of those rates or less.
The lookups saturate the load generator. More loops form smaller batches: with 256 clients, a create costs a gateway about 30% more CPU time than in the second release.

## One key

`tenure bench --workload manifests --keys 1` at `80c8f9d2`, with the servers on four cores and an empty store, for 3 to 4 s each.

| Replaces/s | Flags | 8 KiB | 128 KiB |
|---|---|---|---|
| One serial writer | `--one-writer-each` | 415, 367, 438 | 273, 253, 250 |
| One [pipelining](../docs/pipelining.md) writer | `--one-writer-each --pipeline-depth 128` | 6,288, 10,303, 10,682 | 1,009, 1,417, 1,703 |
| 16 serial writers | `--concurrency 16` | 211, 207, 223 | 173, 180, 155 |

Offered 5,000 replaces/s of 8 KiB for 10 s, the pipelining writer kept up, with a median of 6.6, 4.8 and 6.7 ms and a p99 of 32, 10 and 18 ms.

## Patches

One manifest with 2,000 writers on a 32-core machine, with every connection delayed by a proxy, and 5% of the replies discarded so that those patches are sent twice.
Each row is three runs of `go test ./test/patches -run none -bench . -benchtime 1x`. Every patch was applied exactly once.

| Round trip | Load | Patches/s | p50, ms | p99, ms |
|---|---|---|---|---|
| 3.4 ms | 64 KiB, 5,000/s offered | 4,951–4,991 | 28 | 49.4–49.7 |
| 3.4 ms | 64 KiB, 20,000/s offered | 19,881–19,949 | 34–36 | 64–67 |
| 4.7 ms | 64 KiB, closed loop for 10 s, the owner is killed | 36,953–38,967 | 41–42 | 91–100 |
| 4.7 ms | 1 MiB, closed loop for 10 s, the owner is killed | 24,645–25,973 | 65 | 142–159 |
| 3.4 ms | 64 KiB, 5,000/s for 60 s, the owner is killed; on 10 cores of a busy machine | 4,974–4,995 | 33–47 | 131–1,036 |

When the owner is killed, the manifest's patches wait 0.5–1.9 s for the takeover.

## Listings

These latencies were measured with 256 shards and three metadata servers on one heavily loaded machine, directly after the keys were written or removed.
The benchmarks are in `test/s3/list_benchmark_test.go`.

| Bucket | Request | Median of 9 | Slowest |
|---|---|---|---|
| 4 million keys in 4,000 directories | 1,000 keys | 12 to 14 ms | 198 ms |
| The same | 1,000 common prefixes | 72 to 116 ms | 524 ms |

A listing takes 2 to 3 s to pass 3 million adjacent deleted keys, and DeleteBucket takes about 2 s to pass them. If it needs more than 4 s, it answers 503.
Each attempt brings forward the merge that removes the deleted keys from the index, so retry it. Common prefixes are slower with a delimiter other than `/`,
or with more than about 10,000 directories among 32,768 adjacent keys of one shard.

## Other stores

`SERVER_CPUS=0-3 DURATION=5 scripts/bench-peers` runs closed loops on empty stores, with the servers on four cores. Each cell has three alternating runs.

| Store, and its clients | Creates/s | Their p99, ms | `publish`, writes/s |
|---|---|---|---|
| The third release, 1,024 | 32,100; 30,000; 30,600 | 55–61 | 31,400; 26,700; 24,600 |
| Tenure's first working commit, `664322d`, 1,024 | 21,700; 23,300; 18,100 | 94–117 | 12,600; 17,000; 16,500 |
| SeaweedFS 4.18, which does not sync, 256 | 1,835; 1,729; 1,660 | 243–244 | 1,967; 1,582; 1,676 |
| MinIO 2025-01-20, 64 | 415; 337; 326 | 276–561 | 516; 457; 330 |

SeaweedFS 4.44 is faster than 4.18, and has not been compared.

## Overload

`scripts/bench-overload ROLE` runs `steady` on a full cache, with a limit on each process of one role. C is the highest rate at which 99% of the answers of a 10 to 20 s probe take under 1 s, and **goodput** counts those answers.

| Bottleneck; three runs each of `077d22a` on an idle machine | Gateways | Owners | Storage | Backend |
|---|---|---|---|---|
| Goodput at 3 C, in C | 0.53–0.58 | 0.75–0.87 | 1.28 | 1.02–1.11 |

No request failed, and a light access key beside a flood had at least 99.97% of its requests served. With storage as the limit, the p99 after the overload was 381–586 ms.

The tables below cover more loads, and are from earlier commits.
Each run had four pinned cores of a shared machine whose speed varied by a factor of two, two of them for the servers, and data on tmpfs. Cells list two or three runs, from `541b5db` to `4c6131b`, whose change to the queue of refused clients has since been reverted. Loads last 60 s, and floods and retries 15 s. Equal values of C share one probe.

| Bottleneck, and its limit | Gateways, 20% of a core | Owners, 6% | Storage, 120 Mbit/s | Backend, 12 Mbit/s |
|---|---|---|---|---|
| C, thousands of operations/s | 4.0, 4.2, 4.0 | 3.9, 4.3 | 2.7, 2.7 | 4.3, 5.0, 4.3 |
| Refused at 0.9 C | 0, 0.4%, 0 | 4.2%, 4.5% | 0, 1.3% | 0.05%, 5.2%, 0.5% |
| Goodput at 1.5 C, in C | 0.91, 0.68, 0.84 | 1.29, 1.07 | 1.18, 1.18 | 1.08, 0.91, 1.23 |
| Answered or refused within 2 s at 3 C | 39–40% | 99.97–100% | 100% | 95–100% |
| p99 at 0.8 C before the 3 C, ms | 62, 66, 58 | 379, 285 | 96, 80 | 92, 406, 403 |
| The same, from 3 s after it | 264, 268, 232 | 532, 414 | 94, 130 | 383, 350, 373 |
| Goodput at 1.5 C with a timeout of 2 s and two immediate retries | 0.31, 0.48 | 0.79 | 1.02 | 0.95, 0.37 |
| Longest request when an owner is killed or paused at 0.9 C, s | 3.1 | 8.8 | 8.1 | 6.0 |
| When all owners or all gateways restart, s | 2.3 | 4.7 | 3.2 | 3.0 |

Beside a flood of 3 C from another access key, a key at 0.25 C got these shares of its answers within 1 s:

| Flood | Gateways | Owners | Storage | Backend |
|---|---|---|---|---|
| Creates | 98.1, 98.9, 100% | 99.5, 92.3% | 100, 100% | 88.6, 11.2, 86.8% |
| Listings | 99.6–100% | 99.7, 97.8% | 99.99–100% | 99.97–99.98% |
| Bodies of 4 MiB | 99.97% | 99.97, 99.6% | 99.97–99.98% | 99.96, 99.4, 96.9% |
| Patches | 98.9–100% | 98.3, 94.0% | 100% | 100% |
| Patches of one document, with the same key | 100% | 99.8, 79.4% | 100% | 100, 98.9, 100% |

No run got a wrong answer, and no uniform load lost a lease or moved a shard. With `GOMEMLIMIT=512MiB` and a hard `RLIMIT_DATA` of 768 MiB, the largest process had 533 MiB resident.

With gateways as the limit, the generator's 18,000 connections let it send only 1.7 to 1.9 C of 3 C, and the p99 was still 5 to 6 s in the eight seconds after clients that time out.
The generator cannot send 1.5 C through aws-sdk-go-v2 on two cores, so that has no figure.
