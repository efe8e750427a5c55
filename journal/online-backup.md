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

The last row is the price, and the reason why the CPU target is missed below when every write is archived.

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
a batch without bodies made an owner report a file that it had not stored, and a stop and a start within one pause of the pruning ended the rounds for good.

## Measured

