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
So each step is the shortfall of unmarked bytes, divided by the share of unmarked bytes that the previous step left behind. Eviction waits for the owners' reports.
The old fixed zone of a quarter cannot work: a hot set of 80% does not fit into the other three quarters.

## What failed

1. **Rounding the cutoff up.** Slots widen with age. A cutoff that was held exactly at the refreshed boundary was rounded to the end of a slot that had widened since the plan, and 17 of 160 hot objects were lost. Cutoffs now round down.
2. **Detecting a cache in which everything is read,** to stop waiting for refreshes. The detector needed a whole revolution, so the overshoot limit always came first, and each eviction reset it. It was deleted, and the limit made tighter.
3. When every object is read, refreshes come in bursts, and objects that share a slot are later evicted together. In the simulator's cache of 200 objects the size then fell as low as 62%. That is left as it is.

## When eviction may pass a mark

The first rule was a size: eviction waited for the refreshes up to 3% to 10% over the limit. In a small cache that is a second or two of writes, so the hot set was lost in three ways.

| Case | Cause |
|---|---|
| A change of controller | The new planner found the cache 20% over its size, and evicted before it had moved the hand |
| One pass that read every object | A revolution made no room, although the next would have |
| A machine with a load average over 100: 198,000 misses in one of three runs | Not isolated. Refreshes yielded above 125 ms of latency, and eviction did not wait |

Now the cutoff passes a mark only after 15 s of waiting, or once the hand has reached the copies of that wait and finds nine tenths of them marked again. A shard that is
missing from the reports, or whose marks are not listed yet, holds the cutoff too. `TestSmallCacheKeepsItsHotSet` had 4,668 and 1,310 misses in two of its three cases before, and has none.

The price is the peak of a cache in which everything is read: 1.28 to 1.43 times the size in a cache of 40 s on saturated cores, against 1.18 in one earlier run. It is at most 15 s of writes, so it vanishes in a real cache.
Once saturated, the simulated cache peaks at these sizes:

| Allowed excess | Peak | Verdict |
|---|---|---|
| A tenth | 1.16 to 1.19 | No margin to the test's 1.175 |
| None | 1.26 at the first seed | Probably the hand had no lead left to measure the marks with, so the planner kept leaving that state |
| **A twentieth** | 1.09 to 1.16 in 40 seeds | Chosen |

A hit on an object that is already due is refreshed, but does not hold the cutoff: with uniform reads there is always such a hit at the cutoff itself.

## The cost of a mark

The figures are [below](#figures). The CPU time of one cluster varies between runs by more than the 3% in question, so `FirstHit` runs two clusters side by side.
The owner's added 4 to 6 µs is more than the microbenchmark's 1.2 µs. At 2,500 reads/s nothing is batched and a read costs 510 µs, so neither the share nor that time carries over to a saturated cluster, which was not compared.

## Figures

These were in the manual from `fca7ad09` until the fifth release.

Each case ran three times, with a round trip of 4 ms and data on tmpfs. Two to four cases at a time saturated four pinned cores of a shared machine. [Benchmarking](../docs/benchmarking.md#space-and-caches) has the commands.

| Case | Result | Bytes refreshed or relocated for each byte created |
|---|---|---|
| `Reuse`: a cache of 3,000 objects turns over in 40 s, and a tenth is read every 14 s; every 22 s | No miss; no miss | 0.09 to 0.38; 0.14 to 0.33 |
| 80% is read every 0.6 s | No miss, and a peak of 1.05 to 1.14 times the size | 3.6 to 4.0 |
| Every object is read | All writes succeed. The peak is 1.28 to 1.43 times the size, and 1.13 to 1.26 after the first minute | 3.2 to 3.6 |
| `HitRatio -lookup-rate 4600`: Zipf reuse with 50,000 objects of 2 KiB; of 8 KiB | 56.3% to 56.4%; 56.4% to 56.5%. Exact LRU of that size has 55.3% | 0.27 to 0.28 |
| `FirstHit -lookup-rate 2500 -round-trip 0 -object-bytes 2048`: every read leaves a mark, beside a cluster in which none does | 0.2% to 1.6% more CPU time for a read, of 505 to 518 µs at this low rate. The owner's part grows by 4 to 6 µs | |

A repeated hit costs its owner 0.05 µs (`go test ./internal/metadata/collector -bench MarkObject`).
