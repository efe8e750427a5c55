# Syncing extents

## Problem

Every create waits for one sync on each of two servers. A sync that grows a file also commits the file system's journal.

## Options

`BenchmarkSyncMethod` in `internal/storage`, on ext4 on an idle 32-core AMD EPYC virtual machine. Each cell is the median of three runs: latency in µs,
then CPU per append in µs.

| Method | 2 writers, 8 KiB | 8 writers, 32 KiB | 8 writers, 256 KiB |
|---|---|---|---|
| Append through the page cache | 436 / 160 | 686 / 128 | 1,500 / 219 |
| Append with `O_DIRECT` | 372 / 131 | 682 / 128 | 1,490 / 180 |
| The same with `O_DSYNC` | 400 / 122 | 722 / 123 | 1,460 / 164 |
| The same after `fallocate` | 338 / 110 | 676 / 107 | 1,320 / 150 |
| The same into prewritten blocks | **150 / 53** | **410 / 62** | 996 / 104 |
| One file and one sync for each server | 430 / 126 | 534 / 46 | 1,420 / 69 |

The prewritten row excludes the writing of the zeros, which doubles the bytes. One page-cache run with 256 KiB took 777 µs of CPU, probably for allocating pages.

## Decision

`O_DIRECT` with `fdatasync`, for each extent, and zeros ahead of an extent only while its appends average under 32 KiB.

- Small appends mean low load, where latency matters and bandwidth is free. Large appends mean high load, where the disk's bandwidth is the limit.
- A log for the whole server saves CPU only when many extents are active at once. It needs a second write to the extent, or an index of its own, and a volume
  could no longer be deleted or copied as files. Paced gateways make appends of about 500 KB, where the saving is about 4 µs per create.
- `fallocate` gains a tenth, but would reserve space in thousands of extents that each gateway may abandon.

Since [disk I/O moved to the event loop](disk-io.md), a group of appends is one write with `O_DSYNC`, and `BenchmarkWrite` in `internal/platform/diskio` replaces the benchmark above.
