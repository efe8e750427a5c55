# Restores from an archive

**Problem.** Undoing a deletion took a second cluster, and a restore needed the same servers as the backup. The [archive](online-backup.md) is logical, so every restore stores its bodies anew.

## A cluster

| Option | Verdict |
|---|---|
| Write data directories offline | Needs a step on every host, and a second writer of backend files, layouts and catalogs |
| Storage servers import volumes before the first map | Needs a second placement, and has no repair while it runs for hours |
| Create an empty cluster, and replace its map | Between the two, the cluster answers that no bucket exists. Shards would leave their owners without a seal or a release (R8) |
| **Run the cluster with its shards unassigned** | Chosen. The planner, the extent client, retries and repair work as always. An interrupted attempt leaves only garbage, which the usual collection removes |

The only new state is a kind of source, so the map is also the record of progress. No volume is collected meanwhile, since that needs a confirmation from every shard's owner (R19).
The builder stores a usage table, so the first owner needs no scan before it enforces a quota.

Metadata servers must not create their own first map. A marker key in the backend would race with them, since both wait for the backend to start. So the backend disks record the restore point when they join the creation.

**A wrong guess.** The copy began as soon as any volume was open. With two of three storage servers registered, an object of a bucket with three copies got two, which repair would have had to complete. The command now waits up to 20 s for every server's volumes.

**Damage.** At first one bad sector in a pack stopped the restore of every point that shares it. `--accept-damage` points such an object into a volume that no map lists, so it is unreadable and never absent. A damaged block of entries has no such remedy: its keys would be absent, and a create could win twice.

One command sends all bytes. Commands on several machines draw the shards in random order, and the map takes the first manifest of each. That repeats some work, and needs no lease.

## A prefix

The command embeds a gateway, so rules, quotas, content checks and flow control apply, and it needs no S3 endpoint or key.

| Option for resuming | Verdict |
|---|---|
| Request IDs derived from the restore point | After a second deletion within the retry window, the old outcomes would answer, and nothing would be written |
| A file with each shard's position | Needs a place that outlives the command, and misses keys that were deleted again |
| **No state** | Chosen. A key with the archived ETag and headers is done, at one lookup for each. Other ETags of equal size are compared by their bytes, since a replace can make an ETag opaque (R28) |

A confirmation on the terminal approves the listed versions only, whose hashes stay in memory. With `--yes` there is no list.

## Measurements

All processes ran on 8 cores, with 32 shards. Other work kept the machine's remaining cores and its disk busy. The archive was evicted from the page cache before each run.

| Restore | Seconds | Peak memory of the command |
|---|---|---|
| 1,000 objects of 8 KiB, from a point with 1 million of 64 bytes | 0.52, 0.55, 0.55 | 62–67 MiB |
| The same, from a point with 10 million | 0.49, 0.55, 0.83 | 69–70 MiB |
| A cluster with 1 million of 64 bytes | 2.1, 5.1, 6.1, 6.7 | 270–302 MiB |
| A cluster with 10 million | 21.4 | 361 MiB |
| A cluster with 300,000 of 8 KiB | 6.4, 7.2, 9.5: 97%, 89% and 69% of the disk's rate | 665–686 MiB |
| A cluster with 300 of 8 MiB | 6.4, 6.8, 12.8: 90%, 88% and 60% | 404–434 MiB |

The percentages count the two written copies against synced sequential writes, which reached 647–864 MiB/s just before each run. Objects of 64 bytes are limited by the command's 9 µs of CPU time for each, and reach under a fifth of the disk's rate.

| Change, alone | Before | After |
|---|---|---|
| A goroutine for each of a shard's three stages, with 1 million objects. Reverted: see `c0ea98c1` | 2.1, 5.1, 6.1 s; 300 MiB | 3.4, 6.4, 7.2 s; 510 MiB |
| Batches of 4 MiB instead of 8, with objects of 8 KiB | 8.7, 11.0, 12.2 s; 1.0–1.3 GiB | 7.6, 8.0, 11.7 s; 0.7 GiB |

Both restores of 300,000 objects were also stopped halfway, and repeated while storage, backend and metadata servers were killed. Every key was then listed, and the sampled bodies were right.
