# A compact form of objects and outcomes

## Problem

A create [writes 2.7 KiB of metadata](time-on-four-cores.md) to the disks, with all replicas: log, witnesses' journals and index. The same value is in all three, in each merge, in the caches and in each lookup's reply.
A create stores one entry, since the version holds its creator's outcome. A refusal stores an outcome, and a replace adds one for the version that it displaces.

| Bytes of an object of 8 KiB | MessagePack | Compact |
|---|---|---|
| Random: MD5, request ID, fingerprint, extent, the piece's checksum | 52 | 52 |
| Size, times, volume, offset and writer, without type bytes | 21 | 19 |
| The piece's length, which repeats the size | 2 | 0 |
| Type bytes, array headers and empty fields | 27 | 2 |
| All | 102 | 73 |
| With an AWS SDK's CRC32 and `content-type: application/octet-stream` | 150 | 80 |

A refusal's outcome spent 27 of its 41 bytes on an empty result, and now has 10.

## Options

| Option | Result |
|---|---|
| **A second form of the value, marked by its first byte** | Chosen. Each value says what it is, so blocks, batches, replies and archives keep their envelopes, and a merge copies bytes as before |
| The same for every object | Not built. MessagePack's encoder stays for messages, and its decoder for old values. Objects with several pieces or parts are large, so they would only lengthen the parser |
| A shorter request ID or fingerprint | Not built. A collision is a wrong answer to a retry |
| Two hex digits of a key in each byte of a block | Not built. It would take about 27 of the remaining 140 bytes from the index, and none from the log. Every merged or skipped entry would pay CPU time, which limits the main job |
| Compress each block | Not built, for the same reason. Half of a compact entry is random |
| Convert old values in merges | Not built. A merge would decode every value, and a cache replaces its entries anyway |

## Result

Each row is one run of `tenure bench --count 200000 --size 256 --fixed-size`, with its duplicates and manifest updates, against `dfb4f638` and then `8c1eb315`.
The figures are `tenure_metadata_log_bytes_total`, and `tenure_metadata_index_bytes` after a restart, for each create and without replicas.

| Client | Log | Index |
|---|---|---|
| The benchmark's own | 182 → 152 (−16%) | 170 → 140 (−18%) |
| aws-sdk-go-v2 (`--retry sdk`) | 232 → 159 (−31%) | 220 → 148 (−33%) |

The disks' bytes were not measured. A synced write is padded to 4 KiB, so small batches save less there.

| `BenchmarkStoredForms`, median of three on a busy machine, ns | Encode | Decode | Allocations of a decode |
|---|---|---|---|
| Without attributes | 126 → 60 | 158 → 120 | 0 → 0 |
| With the SDK's | 132 → 87 | 340 → 325 | 5 → 2 |

That is about 0.1 µs of a write's 160, so **the gain is space, and no rate changes measurably.**

## Checks

Both releases of the simulation are one tree, and decode both forms, so no request there fails on an early one. Each owner therefore scans its shards every second, and a compact value before the finalization fails the run.
A mutant that tests the supported versions in place of the active one is caught by that. [The real upgrade](cluster-version.md#rolling-from-dfb4f638) counts both forms in an archive.
