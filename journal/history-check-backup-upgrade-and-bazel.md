# An independent check of the online backup, rolling upgrades, joining nodes and Bazel's cache

A model that wrote none of the code checked the changes since `89d4b9d6` on real processes, with both backend models and with two and three copies.
**No request got a wrong answer, and no restore had a wrong state.** It found three bugs in what follows damage to an archive.
The runs used main as it grew, from `d8892285` to `ec7ab523`. All workloads ran on the latter, apart from the directed check of damage.

## Promises and checks

| Promise | Source | Check |
|---|---|---|
| P1 to P4 | guarantees.md | As in [the check at format 7](history-check-format-7.md): each key's history is linearizable, bodies are compared, and replays get their first outcomes. Ranges of large bodies are read again while those are replaced |
| P5 | guarantees.md | Probers measure the longest wait during each single fault |
| A restore point is the state at one instant (R48 to R50) | backup.md | Each key of a restore, present or absent, enters the original's history as a read within the millisecond of the point. Clients meanwhile publish an artifact, name it in a manifest, and delete the previous one |
| A point has everything from before `backup create` | its help | That millisecond lies within the command |
| A restore keeps ETags, keys, rules and outcomes | backup.md | Earlier requests are replayed on the restored cluster, unfinished uploads are completed, and `tenure fsck` runs. Objects of 0 B to 19 MiB are compared through two generations of restores |
| A restored cluster serves all or nothing (R51) | history.md | Creates of archived keys get 412 or 503 while two restore commands and the nodes are killed |
| `--in-place` deletes and overwrites nothing (R52) | backup.md | Creates race it, and it is interrupted |
| Writes continue whatever the archive does | backup.md | An S3 mock is slow, hangs, is unreachable or full, drops replies, refuses and corrupts reads. A directory is full, or replaced by an empty one or an older copy |
| Damage is named, and gives no wrong bytes | backup.md | Files are changed, truncated, deleted and exchanged |
| No archive or log has a secret | security.md | A search for each, also in hexadecimal and Base64 |
| An upgrade can go back until it is finalized (R45, R46) | operations.md | Nodes restart in a random order, half by SIGKILL. The controller is killed during `finalize`. The previous release must then exit in every role |
| Joined nodes count as configured ones (R47) | operations.md | Up to two metadata servers and a gateway have no table, and get the same faults |
| `monitoring.password` only reads the status | security.md | Wrong passwords, and the right one on S3 |
| A hit has its blobs, and no wrong blob is stored (R53) | bazel.md | A sixth of the results lack one blob, also within trees. Each hit's blobs are read, from a cache up to 2 s later. Transfers use batches, ByteStream, zstd and HTTP |
| Grants apply to gRPC | bazel.md | Each method with a key, a job, wrong and revoked credentials, and neighboring instances |

The checker shares no code with the product, and gives each node a network namespace. With each restored state dated 100 ms late, it reported 218 violations.

## Counts

| What | Count |
|---|---|
| Runs; attempts; replays compared | 16; 828,000; 51,000 |
| Kills, pauses, cut links, drains, wipes, changed copies and stops of the backup, up to three at once | About 260 |
| Faults of the S3 archive | 30 |
| Restores of a cluster; of a prefix into another bucket; in place | 30; 210; 64 |
| Restarts with another release | 59, in three upgrades |
| Lookups in Bazel's cache; blob reads after hits; wrong uploads; checks of grants | 20,800; 41,300; 12,500; 6,300 |

The machine's load was 2 to 15 times its cores. One series of kills of metadata servers made a write wait 11.5 s, with 503 for overload; it was not measured on idle cores.
Other single faults took at most 8.8 s. Overlapping faults took up to 36 s, while two or three of five backend servers were down or empty, which P5 excludes.

## Finds

| Bug | What happened | State |
|---|---|---|
| 920 | A pack that the archive had lost was never shipped again. Every later point was damaged, while `backup create` succeeded and the status was silent. A round could also write into an empty mount point | Fixed in `f1b8358f` and `39d9fe56`; the first was rechecked |
| 921 | One damaged body stopped the restore of a whole cluster, from every point that shares its pack | Fixed in `c1f30e09`, and rechecked |
| [922](bugs/bug-922-restored-loss-looks-temporary.md) | An object that was restored as lost got 503 for good, not `500 DataLost`, and `tenure fsck --delete-lost` kept it | Fixed in `fd42ea90`, whose author ran the check again |

It missed bugs [940](bugs/bug-940-new-cluster-continues-an-archive.md) and [941](bugs/bug-941-repeated-start-shortens-the-period.md). Further observations:

- 39 blobs were evicted within seconds of a hit, during a fault or up to 3 s after it. A crash may lose a mark (R53), so the checker only counts these, and it does not tell crashes from other faults.
- With full disks, a cache lost blobs 1.5 s after their hit. [Retention](../docs/retention.md#caches) states that exception.
- On four disks of 80 MiB that were mostly garbage, writes got 507 for over 30 s before a cache yielded any space. Realistic disks were not tried.
- `backup verify` once failed a point whose restore was right. The damaged pack probably had only replaced bodies.

## Not covered

- Loss of unsynced writes, disk rollbacks, clock jumps, zones, and more than 18 nodes or a few thousand requests/s. So no journal reached its limit of 256 flushes on purpose.
- A real S3 service or network file system as the archive, `--overwrite`, and restored roles.
- Two releases that differ in a format: both were one build with two ranges of versions. Bazel itself, gRPC over TLS, and blobs above 2 MiB.
