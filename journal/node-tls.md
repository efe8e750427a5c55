# The cost of TLS between nodes

## Problem

`tenure init` enables mutual TLS for every cluster that spans machines. Each body crosses two encrypted connections, so the default has a price.

## Measurements

At `f9312f0`, a new `tenure up` cluster for each run, with and without the `[tls]` section of `tenure init --tls`, in alternation.
The cluster and the load shared two cores of an AMD EPYC virtual machine whose other cores and disk were in use. S3 itself was plain
HTTP. No request failed. CPU is that of all servers, idle cost included.

| `tenure bench` | Measure | Without TLS | With TLS |
|---|---|---|---|
| `--rate 3000` (8 KiB) | CPU for each write, µs | 428, 468, 494 | 458, 492, 492 |
| | Median latency, ms | 46, 38, 37 | 82, 72, 91 |
| `--rate 10 --size 4MiB --fixed-size --manifest-ratio 0` | CPU for each write, ms | 43, 45, 52 | 48, 57, 63 |
| | Median latency, ms | 98, 31, 32 | 34, 39, 45 |

## Decision

TLS stays the default. By the medians it adds 5% of CPU for small writes, which is within the spread of the runs, and 27% for
large ones. The small writes' latency doubled. The two cores were 75 to 90% busy, so queueing may explain that, but the
cause was not established. Peak throughput with TLS was not measured.
