# Listings beside deleted keys, and of common prefixes

## Problems

In the first release, a page of one key took 2.2 s and 14 CPU-seconds beside 2.7 million adjacent deleted keys, because an iterator
skipped tombstones without a limit and each timed-out attempt kept running. A page of 1,000 common prefixes took 1.2-1.7 s against
65 ms for keys (4 million keys, 256 shards), because every run of every shard was sought again for each prefix.

## Design

- **Skip limit.** The shards together pass 32,768 absent keys in a round, and then pause. The resume point is an absent key, which may lie in
  a common prefix that has not been returned, so it has its own flag and its own form of token. ListObjectsV2 returns a short page there.
  The other listings continue in the gateway with up to 16 times the limit. Tombstones that pause listings count toward a merge.
- **Directory table.** Each segment stores one bound for each sequence of keys in one directory. After a common prefix, each shard's next key is only
  estimated from these tables, and one shard confirms the candidate with a seek. Other delimiters, uploads and format-1 runs seek every shard.
- **Forward seek.** A seek within the current block continues from the current entry, and read-ahead survives short gaps.

## Options rejected by reasoning, not by measurement

- One skip limit for all shards, spent in key order: it serializes the backend reads of different shards.
- Tables built in memory by the first listing: the first listing stays slow, and every merge discards them.

## Measurements

The benchmarks are in `test/s3/list_benchmark_test.go`. Each row is one run on a shared 32-core machine whose load average was between 100 and 500,
so the figures are noisy. The first release was not run again, because it refuses the benchmark's configuration. Times are in milliseconds.

| 3 million absent keys before 3 million live ones | Page of 1: first, median | Page of 1,000: median, highest | Rule change | DeleteBucket (refused) | First live key |
|---|---|---|---|---|---|
| Deleted, 256 shards | 152, 15 | 14, 23 | 17 | 1,603 | 2,139 |
| Deleted, 32 shards | 166, 10 | 5, 8 | 20 | 1,375 | 1,013 |
| Expired, 256 shards | 102, 8 | 13, 26 | 21 | 33 | 12 |
| Expired, 32 shards | 35, 3 | 4, 17 | 13 | 17 | 3 |

The medians meet the target of 50 ms, and the first listing after the load mostly does not. A first page of live keys is as slow (80-198 ms), so the absent keys
are not the cause. Sorting the memtables and reading uncached blocks are the likely causes, which were not profiled. DeleteBucket of a bucket from which
3 million keys had just been deleted succeeded at the first attempt, in 1.9 s. No run was large enough to need a retry.

| 4 million keys in 4,000 directories | 1,000 keys: median | 1,000 common prefixes: median, highest |
|---|---|---|
| 256 shards, tables of at most 32 KiB | 23 | 172, 1,708 |
| 256 shards, tables of at most 128 KiB | 12 | 72, 139 |
| The same, repeated | 14 | 116, 524 |
| 32 shards, 32 KiB | 8 | 116, 1,090 |
| 32 shards, 128 KiB | 5 | 33, 137 |

The first limit of 32 KiB was a wrong guess. A run that spans 4,000 directories needs about 36 KB, so it got no table, and its shard was sought for every prefix:
with 32 shards, seeks took 70% of an owner's profile. The limit is now 128 KiB, which is resident, and at most 4 bytes for each entry of a full segment.

A page of common prefixes still takes six to eight times as long as a page of keys, against a target of three. For each prefix, one goroutine of each owner advances the
estimate of every run of every shard and rebuilds the heap, whereas a key advances one shard. That is from reading the code; the new limit was not profiled.
Not tried: merging groups of shards in parallel, and caching the union of a shard's tables.

## A queue of listings

On 24 owners with 256 shards of about 12 runs each, 256 listings at once got 38 pages/s, where an earlier run had 410. The owners answered 142 rounds/s with 70,000 backend reads/s, and their median time for one was 1,009 ms.
That is half of the timeout, from which an owner sends a partial page. The time in the queue counted, so a read that had waited for a second sought every run and returned one entry, which bounds the whole round.
The queue then never drained. The partial page is now due after half of the time that remains when its read begins. The next run, whose owners were not also relocating, had 250 to 280 pages/s.
