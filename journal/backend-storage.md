# Backend storage and its cost

Pebble has since been replaced: see [value logs](value-logs.md).

## Problem

A log put is on the path of every write, and shares a server with index values. The figures are from a 32-core virtual
machine with one ext4 disk, shared with other work; the load average is given where it was high. Benchmark figures
cover the client and all three replicas in one process (`go test ./internal/backend/... -run '^$' -bench .`).

## Layout

There is one Pebble per class, so a log commit shares no WAL, memtable or write stall with index traffic. One goroutine
per class commits everything that arrived during the previous sync. A single shared database was not measured.

## Syncing the WAL

A 4,200-byte write and its sync, two runs of 2,000:

| File | CPU, µs | p50, µs |
|---|---|---|
| buffered, appending | 306, 229 | 602, 479 |
| `O_DIRECT`, appending | 270, 270 | 427, 396 |
| buffered, overwriting | 167, 125 | 288, 230 |
| `O_DIRECT`, overwriting | 151, 148 | 276, 225 |
| `O_DIRECT` with `O_DSYNC`, overwriting | 163, 118 | 299, 190 |

The guess was that `O_DIRECT` would matter. Overwriting does. Pebble reuses WALs, but only after several memtables, so
the log's WAL is extended with zeros ahead of its records. One writer of 300-byte values, alternating, load average 69:

| WAL | p50, µs | CPU, µs | Bytes accounted as written, per put |
|---|---|---|---|
| Pebble's own | 999, 895, 1,054 | 1,743, 1,515, 1,471 | 13,000 |
| extended by one 256 KiB write | 905, 640, 734 | 1,579, 1,149, 1,173 | 615,000 |
| **extended by 32 writes of 4 KiB** | 792, 640, 676 | 1,440, 1,198, 1,078 | 14,600 |

The large write was accounted 46 times the bytes, presumably because the kernel then caches the file in large folios.

## Index values

Separated values count toward Pebble's target file size, so each flush made dozens of files, and creating them was 25%
of one profile. Targets of 256 MiB make it two. The gain is within the noise: 2,027, 1,454 and 1,612 µs of CPU per
64 KiB put before; 1,486, 1,385 and 1,593 after (load average 80).

Each value is written twice per replica, to the WAL and to a blob file (388,000 bytes per 64 KiB put), and a 4 KiB
range read loads and verifies the whole value (223 µs of CPU). Segment files of our own would avoid both, at the price
of a second garbage collector. They were not built, because the profile under `tenure bench` showed the log path.

## Disk use

`BenchmarkChurn` writes 2,000 MiB with 128 MiB live. Disk use in MiB:

| Values | Peak, first half | Peak, second half | After all are removed |
|---|---|---|---|
| log, 512 bytes | 733 | 672 | 68 |
| log, 8 KiB | 243 | 245 | 76 |
| index, 64 KiB | 364 | 371 | 186 |

A removal frees nothing while it is in a memtable, so a database with removals is flushed every 30 s (1 s in this
benchmark). Pebble exits on `ENOSPC` and would do so again at each start, so the store refuses values above a reserve,
and blocks a write that fails anyway.

## Where the CPU goes

Under `tenure bench` at 10,000 creates/s, 61% of the role's samples are in system calls, and about half of those in
context switches. `fdatasync` is 15%, the Go runtime's monitor thread 16%, socket writes 9%, and Pebble's memtable 4%.
The cost follows the number of syncs and messages, not of bytes, so the owners' batch interval decides it.

Two prototypes did not help. Three alternating runs each, at a load average of 60 or more; neither was committed:

| Prototype | Backend's share of all CPU, without | With |
|---|---|---|
| The third replica waits 4 ms before each log commit | 20.0%, 20.4%, 20.6% | 19.9%, 17.7%, 19.7% |

| Prototype | Backend CPU per create without, µs | With |
|---|---|---|
| 1 ms of timer slack for the monitor thread | 212, 182, 178 | 174, 185, 183 |

The first would also add up to 4 ms to every put while one of the other replicas is slow.

At 30,000 creates/s the zeros of the WAL were 10% of the profile, so they are now written only while syncs are at most
16 KiB. Commit f2fef98 also spaced log commits up to 2 ms apart under load, and the next commit removes that.

| Backend CPU per create, µs | Three alternating runs |
|---|---|
| before | 30.4, 21.8, 23.3 |
| zeros only for small syncs | 28.0, 22.3, 19.3 |
| the same, with paced commits | 22.1, 21.2, 23.4 |

These runs decide little: the load average was 55 to 229. Pacing certainly adds
latency, so it stays out until an idle machine shows a gain.

## The manifest marker and power loss

The power-loss test failed in CI, and then in 57 of 1,600 local runs: a database did not open, because its marker named a manifest
that did not exist. The test's seed does not fix the order in which the three databases open, so earlier runs had passed by chance.
Pebble 2.1.7 creates the manifest, creates the marker, removes the old marker, and syncs the directory once. That is safe only
where directory changes persist in order, as on ext4. The same window opens at every start, because each start writes a new manifest.

The store now syncs the directory before and after it creates a marker. Two tests crash at every sync and removal of an open,
and both failed without the fix. The repeated runs also found a deadlock in Pebble's in-memory file system, which the tests now avoid.
