# An independent check of client histories at format 9

A model that wrote none of the code checked the changes since `dfb4f638` on real processes, with both backend models and with two and three copies.
**No request got a wrong answer, and no restore had a wrong state.** It found one gap in the procedure for going back after a finalization.

## Promises and checks

| Promise | Source | Check |
|---|---|---|
| P1 | guarantees.md | Each run ends with SIGKILL or a power loss of all nodes. Then all keys are listed, up to 30,000 are read, and `tenure fsck` runs |
| P2, P3 | guarantees.md | Each key's puts, copies, completions, deletes, reads and listings are linearizable. Up to three clients race for each create, and twelve replace a few keys |
| P4 | guarantees.md, s3.md | One write in 30 is abandoned within 5 ms, and one in 30 is duplicated. Replays follow takeovers, finalization and restores. Another body under a used ID must be refused |
| P5 | guarantees.md | Eight probers create keys. A pause, cut or kill lasts while one of them waits, up to 12 s, so that healing hides no outage |
| An object returns as it was written, in either stored form | s3.md | Each read is compared with its write: bytes, ETag, six stored headers, metadata, five checksum algorithms, composite checksums and the writer. `Last-Modified` never changes. Values include empty ones, the compact form's frequent strings, and lengths on both sides of a one-byte prefix |
| A patch applies once | patches.md | Six clients append unique numbers. The last read has each once, in an order that agrees with real time, and every read is a prefix of it |
| A job writes only in its scope, and is named as the writer | jobs.md | Three jobs and two access keys share the writes. Writes to another bucket must get 403 |
| gRPC returns the right bytes, and a hit has its blobs | bazel.md | Batches and streams, with offsets and zstd. `FindMissingBlobs` must name exactly the absent ones of up to 5,000 digests. A quarter of the results lack a blob |
| A restore point is the state at one instant | backup.md | Each restored key, present or absent, enters the original's history as a read within 1 ms of the point. Earlier writes are replayed on the restored cluster |
| A manifest never names an artifact that the point lacks | backup.md | Clients publish an artifact, name it, and delete the previous one. That prefix is restored every few seconds, beside the faults and pruning with `--keep 12s` |
| An upgrade can go back until it is finalized | operations.md, versions.md | The real `dfb4f638` goes up, back and up by hosts, under load and with a backup. Within 3 ms of the controller's log line for `finalize`, all owners, one host or all nodes are killed. The previous release must then exit. Points from before and after are restored, the former with either release |

## Method

The recorder and the checker share no code with the product, and use Porcupine. A cluster has 3 gateways, 3 metadata, 4 storage and 4 backend servers, and 16 shards.
About half of the runs have small caches, volumes of 8 MiB, and collection and repair within seconds. Links are cut with nftables.
For disk faults each host has an ext4 image, whose shutdown without a flush of the journal discards unsynced writes. All data was in memory.

The checker detects planted violations. When all disks returned to a state from seconds before, it reported 599 histories that are not linearizable and 1,913 wrong replays.
After each run it also changes single answers of the record, in twelve ways from two winners to a manifest without its artifact. It detected all 82 changes of the first series.

## Results

| Series | Attempts | Faults | Restores of a prefix; of a cluster | Violations | Longest wait in a single fault |
|---|---|---|---|---|---|
| `c25360c5`: seven runs, two at a time on 22 busy cores | 945,000 | 105 | 105; 8 | 0 | 2.4 s |
| The same build: 1.3 million lookups of digests, with repeated kills of the owners | 84,000 | 7 | | 0 | 0.7 s |
| The same build: 3,000 further clients, while all nodes of one role run for a 20th of the time | 204,000 | 4 | | 0 | None; 3.3 s in the overload |
| The same code with the race detector, which reported nothing | 79,000 | 7 | 7; 1 | 0 | 1.0 s |
| `4c216164`, the same code: eight runs on four cores that other tests saturated | 300,000 | 62 | 49; 6 | 0 | 6.4 s |

The faults were kills, pauses, pauses around the length of a lease, isolated nodes and hosts, cut links, interrupted takeovers with a paused witness, power losses of one or all hosts, a rollback of one host, and wiped disks.
The first series compared 131,000 replays with their first outcomes.

The last series did not pass as a whole. A ninth run, the upgrade with `widecolumn`, reached the script's timeout of 330 s during its last restore, so its record was not checked. Waits outside P5's single faults reached 18 s.
One of 90 changed answers, a lost update, was not reported as such. That record was not kept. The probable cause is that many restores of one point add identical concurrent reads, with which the search times out, as a directed test confirmed.
A timeout fails a run too. The checker now merges such reads.

## Finds

- **Going back after a finalization failed at its first command** if the backup had kept running. `tenure init --from` reads the newest restore point, which the previous release refuses, and has no `--at`.
  The new release's `init` works with the previous release's nodes and `restore --at`, as [Operations](../docs/operations.md#restart-and-upgrade) now says. [`init` has had `--at` since](bugs/bug-1160-init-reads-the-newest-point.md).
- A restore pins its point only after it has created the target bucket. A point that expires in between leaves that bucket empty, and the error advises write access to the archive, which the command had. No restore lost its point after it had copied an object.

## Not covered

- Rollbacks of several hosts that witnesses must refuse, `tenure recover`, corrupt blocks, full disks, clock jumps, zones, drains, nodes that join, TLS, eviction and expiry.
- More than 14 nodes, 160,000 keys, or about 7,000 writes/s on average. So the backend's load order, merges and purges ran only on small groups, and no outcome grew old enough to expire.
- An archive in S3, damage to an archive, `--in-place`, and faults during a cluster's restore.
- Jobs over gRPC, refreshed or revoked credentials, pipelined requests, copies of a key onto itself, and bodies above 5.1 MiB.
- A crash at each step of `finalize`: the series had four upgrades, and the record does not show on which side of the commit each kill fell.
