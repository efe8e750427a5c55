# Remembering the hits of a cache

## Problem

Only a hit in an object's last quarter refreshed it. In a cache that turns over in 40 s, objects that were read every 14 s missed 30% of the time, those read every 22 s missed 46%, and a hot set of 80% lost objects.
CLOCK fixes that, but it must find the marked objects that are about to be evicted, and the index is sorted by key.

## Where the marks live

Only the last option was built.

| Option | Why not |
|---|---|
| A bit in the entry, or a Bloom filter | Finding the marked objects needs a scan of the index for every step of the hand. |
| Keys in memory | 30% of 3 billion objects is 3 GB on each of 24 owners, and a handoff loses them. |
| An index entry for each mark, sorted by write time | Merges would remove repeats. But a first hit would cost about as much as an index write, and each mark a tombstone. |
| **Sorted files of 32 KiB in the backend, named by their write times** | A hit costs a lookup in a table of hashes, and a first hit an append. The files form an external priority queue, need no fence, and are found by the next owner with one list. |

Files are never merged, so a cache that is read and never fills would collect repeats for ever. The oldest files are dropped beyond two marks for each object, which keeps the most recent hits.

A hit in the newest eighth of the cache leaves no mark. A build often reads what it has just written, and each such object would otherwise be copied once.

## Moving the hand

The planner runs once a second, which is 2.5% of the cache in the test case. With a hot set of 80%, the hand must move five times as fast as the writes, and pass a hot set that was written at once within seconds.
So each step is the shortfall of unmarked bytes, divided by the share of unmarked bytes that the previous step left behind. Eviction waits for the owners' reports, up to a bounded overshoot.
The old fixed zone of a quarter cannot work: a hot set of 80% does not fit into the other three quarters.

## What failed

1. **Rounding the cutoff up.** Slots widen with age. A cutoff that was held exactly at the refreshed boundary was rounded to the end of a slot that had widened since the plan, and 17 of 160 hot objects were lost. Cutoffs now round down.
2. **Detecting a cache in which everything is read,** to stop waiting for refreshes. The detector needed a whole revolution, so the overshoot limit always came first, and each eviction reset it. It was deleted, and the limit made tighter.
3. When every object is read, refreshes come in bursts, and objects that share a slot are later evicted together. In the simulator's cache of 200 objects the size then fell as low as 62%. That is left as it is.

## Figures

[docs/scale.md](../docs/scale.md#hits-in-a-cache) has them, from one run each. The cost for a read is from a microbenchmark, and was not compared end to end with the old version.
Four cores serve 60,000 lookups/s, or 67 µs each, so 1.2 µs is under 2% even if every read is a first hit. On a machine with a load average of 130, the hot set of 80% lost 4% of its reads, since refreshes yield when their latency exceeds 125 ms.

## On an overloaded machine

The three reuse cases ran again after the limit on uncommitted maintenance, beside the whole test suite, at a load average of 100 to 250. The cases of 14 s and 22 s had no miss.
The hot set of 80% had 198,000 misses in one run of 130 s, and none in two runs of 70 s; two runs without that limit had none either. Refreshes yield above 125 ms of latency, and
eviction waits for them only up to a tenth of the size, which probably explains it. The case that reads every object ran out of descriptors in the benchmark's own proxy.
