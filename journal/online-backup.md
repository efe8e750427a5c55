# An online backup ships entries, not volumes and logs

**Problem.** A backup stopped the cluster, for hours at the size of a registry. It had to become incremental and consistent across shards, leave caches out, and never let a slow archive fill the cluster.
[The protocol page](../docs/protocols/backup.md) has the result.

## What is shipped

The first design copied what the cluster stores: each volume's new records, each owner's log, and the runs of each index. It was dropped on paper, when caches had to stay out.

| | Volumes, logs and runs | **Entries and the bodies that they point to** |
|---|---|---|
| A cache | Classes separate lifetimes and copy counts, not buckets. A cache shares its class with every bucket that expires, and its older objects share volumes with all. So a thirteenth class, a conversion of existing objects, and 3 billion entries of the cache in the shipped runs | Its key range is skipped |
| A bucket that stops being a cache | A conversion | One scan |
| Pins | Volumes, sealed logs, truncation and runs, of which two need the controller | Volumes and runs, both kept by the owner |
| A restore | Replays logs, and finds records by address among the packs of all cuts | Reads a sorted run, whose entries name their bytes |
| Reading a body | Sequential, by the storage server itself | A random read, and one more transfer |

The last row is the price, which is measured below.

## Finding the changes

| Option | Verdict |
|---|---|
| A buffer that each decision appends to | Work on the request path, memory that grows with the lag, and a scan after each handoff |
| The log, kept until it is shipped | A get for each batch, a chain of logs for each shard, and a pin on truncation and retirement |
| A marker key in the index for each write | Doubles the entries, and their filters stay for the retry window |
| Entries by their date | Merges drop tombstones, and rewrite large runs that would then be read |
| **The outputs of flushes, kept in the manifest** | Chosen. They exist already, are sorted, and move with the shard. The request path does nothing |

Two things escape that journal. A flush drops a tombstone that hides nothing in a run, although a cut may have shipped its key from the memtable, so journaled flushes keep all.
A merge drops covered entries without any record, and the map later drops their group, after which they would return in a restore. So the removal of a group causes a scan.

## The cut

Holding the puts of the log would also hold the lease. Holding only the answers needs two lines in the loop of fence gets, and the snapshots are those that listings already take.
A first call checks that every owner runs and reads the archive, so neither a dead owner nor a dead archive causes holds.

## Pruning

A head refers only to its own files and its predecessor's, so each file is needed by one contiguous range of rounds. Pruning therefore reads one restore point, the oldest that stays, and not all 43,200 of a month.
`spec/prune.pml` shows that this needs the commit of each head in the map before its publication: an S3 service may lack conditional puts, so the archive cannot order two coordinators itself.

## What the simulation found

Each restore point is read when it is stored. Its versions join the history as reads, and publishers write between the marks of a cut. Within 50 seeds that found two failures of progress, and none of safety:
a batch without bodies made an owner report a file that it had not stored, and a stop and a start within one pause of the pruning ended the rounds for good. 500 further seeds passed.
A test by hand found a third fault: every later restore point needed a pack that the archive had lost, without a warning. Pruning now also compares the head with a listing.

## Measured

Six cores for the servers, on a machine whose other work disturbed every latency. The loads ran with all files in memory.

| First copy of 200,000 objects of 8 KiB | Metadata servers | Storage servers |
|---|---|---|
| Whole records over the network, and a growing buffer for each file | 61 and 45 µs for each | 30 and 27 µs |
| Only the pieces' bytes, and pooled buffers | 20 and 16 µs | 22 and 23 µs |

The two changes were measured only together. The growth of buffers was 13% of the first profile. Merging adjacent pieces into one disk read was removed with them, since the pieces of one shard are rarely adjacent.
On a disk that wrote 658 MiB/s, and that also held the archive, 2 GiB of such objects took 7.8 s (272 MiB/s), and two million of 64 bytes 33 s.
The peak memory of a metadata server rose by 63 MiB and then by 66 MiB in those copies, and by 63 and 80 MiB in copies of a tenth of the size.

| 8,000 creates/s of 8 KiB, alternating, with an interval of 5 s | Without a backup | With one |
|---|---|---|
| CPU of all servers, µs for each write | 299, 321, 314 | 319, 341, 344 |
| Of that, metadata and storage servers | 137, 140, 144 | 173, 170, 182 |
| p99, ms | 73, 17, 348 | 358, 34, 34 |

An earlier series with more interference had 317, 326 and 331 µs against 340, 335 and 363. One pair at 10,000 creates/s had a p99 of 11 against 28 ms, and its oldest restore point was 1.48 intervals old.
The total stays within 10% only because batches grow with the delay, and because a write costs 300 µs at this load. At the 100 µs of a busy cluster, the same 35 µs would be a third.
The two undisturbed pairs suggest twice the p99, against an aim of 20% more. [Its cause](backup-pacing.md) was found later. The next step for the CPU time is to let storage servers write the packs, which saves a transfer and two copies, but needs the archive on their hosts too.
