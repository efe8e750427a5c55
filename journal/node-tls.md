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

On 16 separate machines at 10,300 writes/s (`2cfa13a`, one run each), TLS raised the CPU for each write from 643 to 690 µs, the median from 23 to 27 ms,
and the p99 from 40 to 48 ms. The run with TLS was the first.

## Decision

TLS stays the default. It adds 5 to 7% of CPU for small writes, and 27% for large ones. The doubled latency on two cores, which were 75 to 90%
busy, did not recur on separate machines. Peak throughput with TLS was not compared.
