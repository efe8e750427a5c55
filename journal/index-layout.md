# Index layout: sorted runs or a row per object

**Problem.** The backend offers only put, get, delete and list. An owner must know whether a key exists for every create,
within about 8 µs of CPU, and hold 125 million keys in 2 GiB. The two layouts had only been estimated from parts.

All figures are from one 32-core AMD EPYC virtual machine that other work shared (load average 10 to 110), with
70-byte keys and 100-byte values. CPU times are for the whole process.

## Runs against rows

Both ran against three real `ordered` backend servers (Pebble, TCP, every sync on) in the measuring process, alternately, three times.
The row prototype is in commit `79a9d5f` (`BenchmarkRowPerObject`) and was removed in `d7f3ed5`. It is a lower bound:
one quorum get and one put for each create, with no outcome lookup, no later versions and no answer to a late put.

| | Sorted runs (3 million creates) | Row per object (500,000 creates) |
|---|---|---|
| CPU per create, replicas included | 15.0, 18.9, 19.5 µs | 242, 233, 229 µs |
| Time added to a create | 2.0–2.5 µs mean, no round trip | two round trips; 7.2–18.7 ms p50 at 256 in flight |
| CPU per uncached lookup | 265, 275, 332 µs | 248, 221, 201 µs |

Runs win by 12–16 times on the main job and lose by 7–65% on an uncached read. The estimate of 55–80 µs for rows was
wrong by a factor of three: it counted Pebble's work, and not five messages with their thread wake-ups.
An uncached lookup is dear in both layouts, so the cache matters more than the format.

## Own blocks or `pebble/sstable`

The first plan was `pebble/sstable`. `BenchmarkRunFormat`, in the same two commits, compared 32,768 entries:

| Format | Write, per entry | Filter bits per key | False positives in 1,000,000 |
|---|---|---|---|
| sstable, Bloom filter | 0.90 µs | 10 | 11,732 |
| sstable, Bloom filter | 0.77 µs | 20 | 2,635 |
| Own blocks, binary fuse filter | 0.80 µs | 19 | 14 |

Writing costs the same, so speed was no reason. With 13 runs, the better Bloom filter sends 3.4% of creates to the
backend (computed), at about 270 µs each: 9 µs per create, more than the whole budget. The fuse filter sends 0.014% (measured).
The sstable reader also has no way to say "this needs a read" without blocking, which the owner's decision loop requires.
What remained of the library was the block encoding, which is 100 lines.

## Choices within the format

| Choice | Reason |
|---|---|
| One filter and block index per 32,768 entries, not per run | The first lookup after a takeover reads about 100 KB per run, and a merge holds one segment's hashes |
| 64 KiB values with ranged gets | Three paired runs against 16 KiB: 14.4–15.5 against 17.8–19.6 µs per create; 243–318 against 226–306 µs per uncached lookup. Creates are the main job |
| Point lookups cache one entry, not its block | Hot keys are spread over all blocks, and an entry takes 250 bytes instead of 4 KiB. Not measured against a block cache |
| Memtable as a hash table and an arena, sorted on demand | No pointers, and a snapshot copies two slice headers. The sort is about 1 µs per create |
| Merge when adjacent runs total 6 times the largest | Independent of the flush size, which varies with the shard count. It writes an entry 4.3 times at 12 million |
| Filters are probed in a loop of their own | Their cache misses overlap. Three paired runs: 2.92, 2.86, 2.79 µs of foreground time per create became 2.34, 2.20, 2.25 |

A wrong measurement: the first benchmark kept values in files and showed 13–24 µs per create. Half of its profile was file creation in the harness.

## Depth

`go test ./internal/index -run '^$' -bench Depth -benchtime 1x -v`, one run. Writes go to a backend in memory. Reads come from
local files, with 1.5 ms added in the takeover and listing rows. One stored shard is opened 50 or 10 times to stand for many.

| | 1 million per shard | 12 million per shard |
|---|---|---|
| CPU per create, with flushes and merges | 6.0 µs | 7.8 µs |
| Bytes written per create, before replication | 430 | 562 |
| Runs at the end | 4 | 13 |
| Entries taken over | 50 million | 120 million |
| Open / first lookup in every shard / all filters loaded | 4 / 88 / 276 ms | 6 / 93 / 845 ms |
| Heap per entry | 3.07 bytes | 3.05 bytes |
| Backend reads per Zipf lookup, from an empty cache (1.5 million lookups) | 0.18 | 0.30 |
| Uncached lookup, p50 / p99, without a network | 22 / 78 µs | 28 / 143 µs |
| Uncached listing page, 64 keys from each of 32 shards | 17 ms | 31 ms |
| Merge of a whole shard, limited to 64 MiB/s | 4.4 s | 32 s |
| Create during that merge, p99 / maximum | 0.05 / 12 ms | 0.06 / 13 ms |
| Peak process memory, with a full cache and `GOGC=100` | 951 MiB | 1,607 MiB |

A merge holds no lock while it works. The machine was overloaded during this run; in an earlier one, the maximum at 1 million was 0.5 ms.
`BenchmarkCreate` (10 million creates) gave 6.6–7.3 µs with 10 shards and 7.5 µs with 256. A third to a half of that is
foreground time, mostly memory latency in the filters.
