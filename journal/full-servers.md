# An owner and a backend server at 30 billion objects

**Problem.** No cluster that we can get stores 30 billion objects. The claim has to be composed from one owner with 200 million entries and one backend server with 4 million values, and neither had ever run.

## The benchmark

`BenchmarkFullServers` needs the true counts in 25 GB, and three replicas of true entries are 90 GB.

| Option | Verdict |
|---|---|
| Fill through S3 | Three hours, and the disk |
| The index alone, with one shard opened many times (`BenchmarkDepth`) | No backend server, no takeover, and no owner around it |
| **Import 13 runs for each shard, with entries, blocks and chunks at a sixteenth, and start the cluster as a restore** | Chosen: 11 GB. Filters, block indexes and backend keys have their true count and size |

The entries have no value, so nothing reads or lists them. Small values pad the shards' 14 groups to 4 million, which is 290,000 keys in each, against 470,000 in each of the target's 8.5.
A start replayed 3.4 million of those keys from 0.6 GB of log. A real one finds most in its checkpoint, and replays up to 3 GB.

The machine had a load average of 80 to 250, and a cache miss took several hundred ns. So the full and the empty cluster run at the same time. "Before" ran on 22 shared cores, and "after" on ten reserved ones with the same disk, unless stated.

## The backend

| | Before | After |
|---|---|---|
| CPU time of three servers for each write, full against empty, µs | 112 : 34, then 81 : 32 | 106 : 39, then 51 : 44 and 53 : 39 |
| Restart under load until caught up; its CPU time, s | 94, 115; 84, 87 | 41, 31; 36, 32 |
| Start of all three, s | 68, 72 (one on reserved cores: over 60) | 20, 25, 25 |

Each first round includes what follows a start: the scrub of the metadata, and garbage collections.

- **Purges** scanned every group that had a tombstone, every 5 s, and merges of the index always leave some. That was 47% of a profile. Tombstones now have a tree of their own (`8aabcfd0`), and purges have left the profile.
- **Merges** sent the buckets' digests once, so under writes more and more buckets differed, and each listed a 32nd of the group. They are now compared again for each page, which ends a difference of puts in flight at once.
  From version 12, digests of pages skip what is equal: catching up two keys among 32 pages takes under 16 calls. Both replicas still scan the group. This was found by reading, and has no timing of its own.
- **The start** inserted keys into the trees in the order of a hash table.

| Loading one copy of the disk, on shared cores, once each | Value log | Trees | Live heap |
|---|---|---|---|
| Before | 14 s | 42 s | 1,378 MiB |
| One group at a time, with the keys' memory shared | 13 s | 29 s | 1,133 MiB |
| **In the order of the writes** (`aa3525ed`), also shared | 13 s | 8 s | 1,301 MiB, since ascending keys leave nodes half full |

The estimate had been 32 s and 342 bytes for each key. The memory was right.

**What stands in the way.** The value log's map has string keys: its growth is most of the 13 s, and its pointers make a garbage collection cost 2.5 s of CPU time, at least every two minutes. That is 2% of a core, which the steady rounds may not have included.
A map by hashes, with the keys kept only by their segments, would remove both. It changes how checkpoints find the keys, and was not built.

## The owner

It needs 60 and 62 µs for each write, against 43 and 38 when empty. **That misses the aim of 1.25 times.** At first nothing was changed, and two attempts failed.

| Where the time goes, µs for each write | |
|---|---|
| Three fingerprints in each of 13 or more filters | 7 |
| Finding each run's segment | 5 |
| Merges and flushes, of which the empty owner has a part too | 4 |

A loop of lookups in filters of the same shape takes only 3 to 5 µs, so much of this is the shared caches of that machine.

| Attempt, in that loop | Gain |
|---|---|
| Prefetch each summary, and then its fingerprints | 0 to 35%, within the noise. It needs a copy of the filter library's private hash |
| Filters in huge pages | 0 to 40%, as noisy. The fault of such a page takes 5 to 35 ms here, and a takeover would need 24 for each shard |

A filter with one cache line for each key would need a third of the misses, and is a change of the index format.

### One search for all runs

These are from four cores of an AMD EPYC, on tmpfs, with `-values 0 -round 20s`. Other work used the machine's other cores.

**The benchmark had a fault.** An owner selects merges by bytes, and the filled runs had a sixteenth of theirs. So each flush of real entries was merged with sixteen times too many, and chance decided when.
Merges took 8 to 38% of a full owner's profile. `22c2a533` then had ratios of 1.69, 1.56 and 1.48, and builds with the changes below had 1.86 and 2.2 in rounds with large merges.
The fill now states the true sizes in its manifests (`eed558d7`). That is no gain of the product, so both rows use it. The figures above may include the same error.

| Full : empty, µs for each write, in the second and third round | First run | Second run | Third run | Ratio |
|---|---|---|---|---|
| `22c2a533` | 37.3 : 28.2, 35.0 : 27.2 | 38.7 : 29.7, 35.8 : 27.2 | 38.6 : 30.5, 36.7 : 28.2 | 1.27 to 1.32 |
| With the three changes | 38.6 : 32.2, 38.8 : 32.0 | 31.4 : 25.8, 30.4 : 25.2 | 36.3 : 30.4, 31.9 : 26.1 | **1.19 to 1.22** |

The runs alternated. The machine's speed changed between them by more than the gain, so only the two figures of one round compare. First rounds, which follow the start, had 1.54 to 1.69 before and 1.49 to 1.57 after.

| Change | Its own gain |
|---|---|
| One table for the shard maps a key to the segment and the filter of every run (`0255d3be`) | Finding the segments took 9.8 to 10.7% of a full owner's profile, and now 2.8 to 2.9%. All work on runs fell from 23% to 17 or 18%. Building the table at each flush takes 0.2%, and an empty owner spends 0.9 points more on its runs |
| A set removes the duplicate hashes of a filter, in place of a sort (`28ab6795`) | 18 ns instead of 81 for each entry that a flush or merge writes. The sort was a sixth of a large merge |
| A merge samples about 512 entries against the older filters, and not every 16th (`0255d3be`) | Those probes were 8% of large merges. The change was not timed by itself |

The table has four bytes for each pair of a segment and a run, which is about 30 KB for a shard of 14 million entries, and as much again for the filters' parameters. No stored form changed.

**What stands in the way** is 4 to 5 µs in the filters themselves, against 1 µs when empty. Nothing below was kept. The loop probed 16 filters of 450 MB with cold caches, in 3.6 and 3.8 µs.

| Attempt | Result |
|---|---|
| Prefetch the filters' parameters, in that loop | 3.4 and 3.5 µs |
| Also compute all addresses before the first load | 2.8 and 3.1 µs, which is 2% of an owner. It needs a copy of the library's private hash |
| One load for each filter, the bound of a format with one cache line for each key | 2.0 and 2.1 µs. That is 5% of an owner, for a new stored form with a filter that the library lacks |
| Huge pages for the whole heap, by `MADV_COLLAPSE` | A quarter off the filters in one run, in which 0.4 of 1.1 GB was collapsed. The owner's total did not fall |
| Prefetch the memtable's slot of the request ID, and the next call of a batch | A batch's decoding fell from 4.9 to 4.1% at 20,000 creates/s. Its whole handling took 30.8 and 31.6%, against 31.5 and 31.2% |
| Less work for the garbage collector | It has under 0.5% of the profile, since filters hold no pointer |

Under creates, replaces or lookups at 20,000 to 40,000/s with TLS, no function has over 8% of an owner's profile. The largest are the memtables' slots and the filters.

## Takeovers

A successor served a shard of 14 million entries 11 to 46 ms after its map, and then loaded filters as the backlog needed them. The longest outages were 1.27, 0.63 and 1.49 s after a kill (empty: 0.45, 0.83, 1.07), and 1.29, 1.35 and 1.46 s after a pause (0.97, 1.98, 0.99).
Each cluster then had 21 processes, on ten cores in all. On a link of 1 Gbit/s, the 48 MB of filters would add up to 0.4 s, which loopback does not show.
One process that reopens all 14 shards reads 680 MB, and its longest outage was 5.3 and 5.5 s. So a cluster this full needs a successor for each shard or two.
