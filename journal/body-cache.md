# A cache of bodies in the gateway

## Problem

Storage servers read with `O_DIRECT`, so a popular object would cost a disk read and a round trip for every GET.

## Options

A pointer names bytes that never change, so a cache keyed by pointer needs no invalidation. Every read still asks the owner for the current pointer (R5).
Caching pointers as well would save that call, but would need leases, and P3 would then depend on a clock.

`BenchmarkReadZipf` in `internal/extent` reads 100,000 bodies of 8 KiB mean by Zipf, from an empty cache. Ranges are three runs of 300,000 reads on an idle
32-core AMD EPYC virtual machine. CPU covers the client and the storage servers.

| Cache | Hits | CPU per read, µs | Reads/s |
|---|---|---|---|
| none | 0 | 85–100 | 35,000–41,000 |
| 64 MiB | 73% | 26–33 | 113,000–137,000 |
| 256 MiB | 79% | 24–25 | 151,000–170,000 |

## Decision

256 MiB. A create does not fill the cache, since most artifacts are read much later or never. A replace does, because a manifest's next writer reads it first.
