# The figures of `a7bf9d5` on one machine

This was the manual's page. It divides by the busy cores, which overstates; see [run-to-completion.md](run-to-completion.md).

Within a p99 of 25 ms, Tenure completes **5,500 to 5,900 conditional writes per server core and second** on the `ordered` backend, at 50,000 to 60,000 creates/s.
On `widecolumn` it completes 4,900 to 5,500, at 40,000/s. Both hold for as long as the disk keeps up. [scale.md](../docs/scale.md) has the figures for many machines.

## Method

A 32-core AMD EPYC virtual machine runs `tenure up` with its defaults on 24 cores, and the load on the other 8. Every sync, checksum and signature is on, and so
are merges and collection. [benchmarking.md](../docs/benchmarking.md) describes the load, which checks every answer. Ranges are three runs, the worst included. The host has other tenants.

**The runs are short, because the disk is fast only in bursts.** It writes about 12 GiB at 1,750 MiB/s, and then 450 MiB/s or less for some seconds (`scripts/bench disk`).
At 50,000 creates/s that happens after about 13 s. A run that meets the slow phase has a p99 of seconds, and the tables include such runs.

## Roofline

| Limit | Figure | Tenure |
|---|---|---|
| Disk, for two copies of 8 KiB | 112,000 creates/s in a burst; 29,000 at its slow rate | 77,000–83,000/s for 4 s, with 15,000 in flight |
| CPU: HTTP on loopback, MD5 and SHA-256 | about 70 µs | 150–164 µs in a closed loop, of which the gateway is about 60% |
| Latency: two syncs and four round trips | about 0.9 ms | 1.7–2.1 ms; the rest is mostly thread wake-ups |

## Latency against load

With the `ordered` backend and 10 million tiny objects stored, at commit `b14c818`:

```sh
DURATION=5 WARMUP=1 PAUSE=4 SWEEP_RATES="20000 30000 40000 50000 60000" scripts/bench sweep publish reads cache \
  manifests-zipf list single-client manifests-16 manifest-single manifest-contended
```

| Creates/s offered | p99 of each run, ms | CPU for each, µs | Writes per core and second |
|---|---|---|---|
| 20,000 | 13.6, 12.6, 14.1 | 441–453 | 2,206–2,269 |
| 30,000 | 26.0, 15.5, 17.2 | 259–281 | 3,556–3,869 |
| 40,000 | 21.5, 27.8, 22.8 | 192–208 | 4,816–5,214 |
| 50,000 | 21.6, 22.3, 1,491 | 174–182 | 5,501–5,752 |
| 60,000 | 4,194, 21.4, 23.9 | 170–177 | 5,638–5,893 |

Batches grow with the load, so a create becomes cheaper. The median rises from 7 ms to 13 ms over these rates.

With `BACKEND=widecolumn` at commit `5777177`, on another machine of that kind, alternating with the [baseline](baseline.md):

| Creates/s offered | p99 of each run, ms | Writes per core and second | The baseline's p99, ms | The baseline per core |
|---|---|---|---|---|
| 40,000 | 17.5, 18.8, 16.6 | 4,948–5,521 | 15.9, 16.3, 19.5 | 2,936–2,975 |
| 50,000 | 30.5, 41.2, 238 | 5,367–5,526 | 5,702, 62.2, 23.6 | 3,357–4,413 |
| 60,000 | 5,800, 2,425, 36.6 | 5,299–5,655 | 1,155, 1,130 | 4,287–4,669 |

At 40,000/s, where every run meets 25 ms, that is 1.7 times the baseline per core. Whether the backend or the machine causes the misses at 50,000/s is not established.

![Latency against the rate of creates](latency.svg)

The plot shows, for each rate up to the first with a median p99 of seconds, the run with the median p99.

## Workloads

From the runs on the `ordered` backend:

| Work | Goal | Result |
|---|---|---|
| 50,000/s with manifests (`publish`): CPU for each, µs | | 197–206 |
| The same: p99 of each run, ms | | 23, 2,769, 29 |
| One client's creates: p50, ms | 1.5 | 1.7–2.1 |
| 100,000 Zipf reads/s: p99 of each run, ms | 10 | 105, 14, 10.4 |
| 90,000 operations/s of the cache mix: p99 of each run, ms | | 13, 137, 11 |
| 1,000 Zipf manifests, 256 writers, beside 30,000 creates/s: replaces/s | 5,000 | 6,752–7,053 |
| 16 manifests, one writer each: replaces/s | 8,000 | 4,016–4,755 |
| One manifest, one writer: replaces/s | 1,000 | 447–536 |
| One manifest, 64 writers: attempts/s | 5,000 | 5,058–5,466 |
| The same: successes/s | 500 | 143–154 |
| The same: p99, ms | 25 | 11–12 |
| A first page of 1,000 keys: p99, ms | 50 | 23–27 |

Work on few keys is bound by latency. A contended manifest changes once for each read and write in sequence, and the 10,000 creates/s beside it lengthen both.
The cause of the two read runs above 100 ms is not established.

With the `ordered` backend and at most 1 million objects, on a build that did not yet pace background writes:

| Scenario of `scripts/bench` | Result |
|---|---|
| `overload`: twice the rate of 1,024 closed-loop clients | 133–165% of that rate succeeds; no shard moves; a gateway peaks at 831 MiB |
| `large`: 64 MiB objects | 928–1,088 MiB/s, which with two copies is 115–141% of `dd` on eight files; a gateway peaks at 67 MiB |
| `failover`: kill an owner at 80% of that rate | Longest request 0.27–0.48 s; backlog gone in 1–3.3 s; other keys' worst p99 in 250 ms is 72–115 ms, against a goal of 50 |

The longest request after a fault at 5,000 operations/s, over three runs on each backend (`scripts/bench kill-NODE pause-NODE`):

| Node | Kill | Pause |
|---|---|---|
| Owner or controller | 0.24–0.47 s | 2.2–2.4 s |
| Storage server | 29 ms at most | 97 ms at most |
| Backend server | 23 ms at most | 40 ms at most |

## Peers and the baseline

`DURATION=5 WARMUP=1 make bench` at commit `2cfa13a`: closed loops of creates on empty stores, in three alternating runs. The ratios are of the medians.

| Store | Durability | Clients | Creates/s | p99, ms | CPU for each, µs | Tenure's ratio: throughput; per core |
|---|---|---|---|---|---|---|
| Tenure | data and metadata synced on two servers | 1,024 | 55,963–63,514 | 25–29 | 150–164 | |
| Tenure at `baseline` | the same | 1,024 | 56,321–60,369 | 28–34 | 231–259 | 1.05; 1.6 |
| SeaweedFS 4.18 | two copies of data, one of metadata, **no sync** | 256 | 7,365–8,326 | 48–58 | 2,454–2,713 | 7.6; 16 |
| MinIO 2025-01-20 | four nodes, two data and two parity shards, its defaults | 64 | 815–1,103 | 92–131 | 8,149–12,338 | 72; 72 |

These are the versions in conda-forge. SeaweedFS 4.44 is faster than 4.18, and was not run here.
