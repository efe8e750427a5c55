# A round of the backup ships in small steps

**Problem.** A running backup doubled the p99 of 8,000 creates/s, although it needed only about a quarter of a core. The aim was 20% more.

## The cause

It was found by reading. A round was said to be spread over half of the interval, but its unit was a whole shard, which at that rate and 32 shards has 10 MB.

- Pacing began after 4 MiB of bodies. By then each owner had started four shards, so with three owners over a third of the round came at once.
- Each later shard ran at full speed, at the same moment on all owners.
- The plan sorted the memtables of all shards right after the cut.
- A batch of 4 MiB was hashed and copied without a yield, and a pack of 16 MiB reached the disk in one sync.

The hold of the cut and the lanes were not changed: the first lasts about one round trip in each interval, and the reads already had their own lane and limit.

## Options

A finer pace needs the size of the round before it is read.

| Estimate | Verdict |
|---|---|
| A first pass over the changes | Reads the journal twice, and counts the entries of memtables that were already shipped |
| The entry counts of the journal | Mostly those of caches, which are skipped |
| The shard that was shipped last | Written first. After an idle round, four shards again start at once, and one empty shard ends the pacing |
| **The largest recent shard, raised while one is shipped** | Chosen. Keys are hashed, so shards are alike. After a rise of the load, one shard of each owner is a burst |

A shard that is behind keeps filling its batch, so a slow archive gets the large batches of before.

## Measured

`scripts/bench-backup` with `RATE=8000 ROUND_COUNT=1 PREFILL=10000 BODY_MIB=1024`, and without the expiry between the loads. Old and new alternated three times on an otherwise idle machine,
which ran three clusters at a time, each on its own six cores. Each pair is without and with a backup. The first run of the old code was slow also without one.

| p99, ms | Files in memory | Archive on the cluster's disk |
|---|---|---|
| Before | 16.8 → 35.3, 21.8 → 35.1, 10.4 → 17.4, 10.6 → 18.0, 11.9 → 16.1, 11.6 → 16.3 | 15.2 → 46.6, 12.0 → 29.1, 11.8 → 27.6 |
| Steps of 512 KiB (`6dc4da29`) and direct I/O (`6dc3cc5f`) | 12.0 → 13.7, 11.6 → 13.4, 11.5 → 14.1 | Not measured |
| With yields too (`78085786`) | 10.8 → 12.5, 11.0 → 13.1, 10.9 → 13.4 | 12.5 → 17.7, 11.5 → 18.8, 14.0 → 17.9 |

- **Steps** give the gain in memory, where direct I/O changes little. In the simulation, the busiest 100 ms of a round have 8% of its bytes, and 50% with whole shards.
- **Yields** gain nothing that these runs can show. They are meant for the full batches of a first copy, which was not measured under load.
- **Direct I/O** was measured by itself only with `dd`: writing, syncing and deleting 64 MiB took 22–27 ms of system time against 44–57 ms, of which 17 ms read the input. That is about 3 µs for each 8 KiB.

| Added CPU time of metadata and storage servers, µs for each write, on 160–195 | In memory | On disk |
|---|---|---|
| Before | 56, 62, 7, 12, 18, 12 | 53, 6, 0 |
| After | 22, 37, 22 | 9, 20, 17 |

**The CPU time got worse**, apart from the first run, and misses the aim of 10% in memory. Small steps need more calls, and the bursts had probably hidden part of their cost by delaying requests into larger batches. All servers together use −4% to 10% more.
The first copy of 1 GiB did not change: 377, 550 and 554 MiB/s before, and 583, 495 and 555 after, on a disk that wrote 1,900–2,800 MiB/s. In memory it reaches only 750–810 MiB/s, so that disk is not its main limit.
Both remain the price of a random read of three records and one more transfer for each object. [Packs that storage servers write](online-backup.md#measured) would remove the transfer.

## With 10 million objects

The script had set `--keep` to the interval, so every round of the measurements above merged all archived runs. With 10 million objects that would rewrite the whole index every 5 s. It now keeps 30 days.
These runs did its steps one by one on a stored cluster. Other work saturated the machine and its disk.

| 8,000 creates/s of 8 KiB on eight reserved cores, alternating, 10 s each | Without a backup | With one |
|---|---|---|
| CPU time of all servers, µs for each write | 397, 392, 406 | 402, 453, 452 |
| Of that, metadata servers; storage servers | 92, 91, 94; 87, 85, 88 | 104, 117, 116; 111, 121, 117 |
| p99, ms | 81, 142, 68 | 115, 73, 99 |

**The aim of 10% is missed** in two of three pairs, and the p99 is that of the shared disk, so these runs say nothing about it. A start that needs a scan of the 10 million took 18 and 21 s.

| First copy | Time | Peak memory of a metadata server, from about 90 MiB |
|---|---|---|
| 2 GiB in objects of 8 KiB, three runs | 171, 186, 175 MiB/s, just after the disk had written 511, 413, 507 | 167–205 MiB |
| 1 million objects of 64 bytes, in memory | 7 s | 199–218 MiB |
| 10 million, on disk | 281 s | 235–242 MiB. The filters of the additional objects are 10 MiB of live heap |

**Half of the disk's rate is out of reach on one disk.** A body of 8 KiB lies in three records, so the disk reads 12 KiB and writes 8 for each. If both share its bandwidth, the limit is 40%.

| Share of a profile of the first copy of 8 KiB | Storage server | Metadata server |
|---|---|---|
| Submitting the disk reads | 27% | |
| The socket | 15% | 20% |
| Copies in the process | 14% | 18% |
| Checksums | 5% | 9% |

No single cost dominates, and the largest are the kernel's.

- **Packing bodies straight from the replies** (`1b25ce1e`, reverted) removed one of the owner's two copies. It gained nothing in memory (31, 27, 33 µs against 27, 29, 29), and lost on disk (42, 49, 41 against 36, 34, 37). The cause was not found.
- **Reading a round in the order of addresses** was not built. It merges reads only while an owner has a large share of an extent: a third with three owners, and a 24th with 24. Keys are hashed, so a first copy gains nothing.

What remains is a design in which storage servers write the packs, from sequential reads.
