# What the eighth release's fixes cost in speed

Several fixes add work to a small request: a check of the credentials' expiry, a deadline for a read, and the accounting of lateness and stalls. The question was whether their sum shows.

**Method.** `PREFILL=200000 DURATION=10 WARMUP=2 scripts/bench-cores DIRECTORY publish:4000 publish:12000 closed:1 read:30000 cache:10000`, with all servers on four cores of an otherwise idle 32-core AMD EPYC.
The builds alternated, each on a new cluster, and the cells list the three runs in order. The host withheld CPU time during the first run of `c647f681`. No request failed, and no answer was unprotected.

| Load | Figure | `c647f681` | `e8c1c03b` |
|---|---|---|---|
| 4,000 writes/s | Median, ms | 5.4, 3.6, 3.6 | 3.8, 4.5, 4.5 |
| | p99, ms | 12.3, 10.0, 9.7 | 9.9, 10.9, 11.0 |
| 12,000 writes/s | Median, ms | 8.3, 5.3, 5.9 | 5.7, 6.5, 6.9 |
| | p99, ms | 15.7, 12.4, 13.1 | 12.4, 13.4, 13.9 |
| | CPU time for each, µs | 223, 222, 218 | 228, 224, 219 |
| One serial writer | Creates/s | 569, 670, 633 | 644, 686, 629 |
| 30,000 reads/s | p99, ms | 9.2, 4.4, 4.0 | 4.0, 4.2, 4.3 |
| | CPU time for each, µs | 116, 115, 115 | 115, 115, 115 |
| A build cache at 10,000/s | p99, ms | 25.2, 15.7, 15.0 | 15.7, 16.9, 17.5 |
| | CPU time for each, µs | 283, 278, 275 | 271, 279, 285 |

The CPU time is unchanged. In the two undisturbed pairs, the median write is 0.9 to 1.2 ms later, which is within the old build's range over all three.
These runs are short, on a small store, and use an access key without an expiry, so they do not replace the manual's figures. [bazel-cache.md](bazel-cache.md) has the figures for gRPC.

## The later median is the pacer's variance

Nine more pairs ran 12,000 writes/s for 1.5 s, each on a new cluster. The medians were 6.1 to 8.4 ms at `c647f681`, with 7.1 in the middle, and 6.3 to 8.4 at `22c2a533`, with 6.9. The newer build was later in four pairs.
Every call took equally long in both: an append 1.1 to 1.3 ms, a log put 0.8 to 1.0, a copy 0.9 to 1.1, and a fence get 0.3 to 0.4.

What varied was the number of commits, from 0.22 to 0.39 log copies for each write in either build, and the owner's stage followed it from 4.4 to 2.9 ms.
The pacer sets that number from the lowest latency that its process has seen, which is one lucky sample. So no fix made writes slower. [light-load.md](light-load.md) changes the pacer.
