# Finding dead bytes: counters or scans

**Problem.** Storage servers keep no index of objects, so only the owners know which bytes are live. R19 needs proof from
every shard that a volume has no pointer, and the policy needs an estimate of each volume's live share.

| Option | Verdict |
|---|---|
| Live counters per shard and volume, updated by each decision | Not built. It adds work to every write and up to 96,000 counters (24 TB) to each checkpoint, a miscount deletes live data, and relocation needs a scan anyway |
| Keys inside extents, to drive relocation from the volume | Not built. Extent contents prove nothing under R19, so the scan remains |
| A throttled scan of each changed shard | Chosen. It stores nothing, and one pass gives counts, relocations, expiry and the proof |

Counters replaced the scan later: see retention.md. The price of the scan is delay: a volume needs three scans (count, relocate, prove). That is seconds on a small store. At 125 million
entries per owner it is an estimated 40 minutes per scan, not measured, during which garbage stays on disk.

## Details that review showed to be necessary

- **Slow uploads.** A volume that holds the first pieces of an unfinished upload looks dead. Condemning it is safe, but the upload then
  fails, and so would its retry. A grace period long enough for any upload would miss the five-minute target, so gateways report those volumes.
- **Stale counts.** A count from before a volume's last write makes a full volume look empty. A count is used only if it is one grace period newer than that write.
- **Padding.** Appends are padded to 4 KiB, so relocated tiny objects could look dead again forever. A piece counts as at least 512 bytes.
- **Open volumes.** Six of them can hold 3 GiB in two copies, more than the whole target of 1.2 GB. Idle ones are sealed and collected, one at a time.
- **A full cluster.** With no free space nothing could be relocated, so deleting 90% of the objects freed nothing. Storage servers now keep headroom for relocation.
- **Successful relocations are not subtracted from a scan's counts.** It would save one scan, but the proof would no longer come from one snapshot.

## Measurements

One run each, on a 32-core virtual machine with a load average of 40 to 110 from other work.

| Seconds after deleting 90% of 4 GB | 0 | 20 | 30 | 40 | 60 | 70 | 160 |
|---|---|---|---|---|---|---|---|
| Storage servers, MB (800 is live) | 8,232 | 6,971 | 4,374 | 2,311 | 1,349 | 811 | 811 |

Under seven minutes of churn at 2,500 operations/s, storage use was a sawtooth between 2,217 and 3,569 MiB with a period of about a minute.
Nearly all of that is open volumes and the grace period, since 522 MiB was live. The backend's directories grew from 833 MiB at
40 s to 1,175 MiB at 321 s, and then stayed below that. Outcomes are kept for longer than the run, so their expiry was not part of it.
In a 15 s profile of one metadata server, scans were 1.1% of its CPU time. Throughput with and without collection was not compared.

# What grows in a soak

**Problem.** In a 13-minute churn run, storage use was level, but metadata RSS rose from 458 to 954 MB and backend disk from
0.9 to 1.4 GB. The guess was that request outcomes explained both. They explained only the disk.

A second run had `retry_window = "1m"`, which changed nothing, because the one-hour margin was a constant:

| Seconds | 125 | 368 | 609 |
|---|---|---|---|
| Index entries | 344,632 | 1,055,402 | 1,461,625 |
| RSS of three metadata servers, MiB | 383 | 576 | 779 |
| Index cache in one server's heap profile, MB | | 37 | 81 |

- **Backend disk** follows the index: 2,400 new entries per second at 80 bytes, which is one outcome for each overwrite and two for each delete.
- **Metadata memory** is the index cache. Apart from it and the untouched ballast, the live heap was under 8 MB. The cache keys items by run, and keeps
  those of merged runs until it is full, so it fills even though the live entries total 3 MB. Filters were 1 MB.
- **The backend's floor** is Pebble's reused write-ahead logs: six of 35 MiB for the index and five of 18 MiB for the log, 310 MiB on each
  server with the control database's. They are preallocated, so file sizes and Pebble's own metric understate them, and the script uses `du`.

Nothing leaked. All three are bounded, but two of the bounds lay beyond a 30-minute run and had no setting.

| Option | Verdict |
|---|---|
| Margin equal to `retry_window` | Not built. The margin also limits the duration of an upload, so a short window would refuse slow uploads |
| `request_age_limit` and `index_cache_size` as settings | Chosen. With 2 minutes and 32 MiB, every figure is level from the tenth minute (docs/space.md) |
| Evict a run's items when it is merged | Not built. It needs a scan of the cache for each merge, and lowers no bound |
| Smaller memtables or no reuse of write-ahead logs | Not built. It saves at most 300 MiB on a server, and reuse halves the cost of a sync (backend-storage.md) |

The test suite and compiler shared the soak's four cores at times. Storage use was a sawtooth between 1,739 and 4,259 MiB after the tenth minute. That peak
is above the 3,534 MiB of the ten-minute run, which had no limit on relocation's share of the time; the two were not compared under equal load.

# Throttling relocation

**Problem.** The limit of 16 MiB/s for each metadata server is 6,000 pieces per second in total, and a relocation costs about as much CPU time as a
write. That is small beside 32 cores, and half of what 4 cores can do. The target is a cost of at most 15%.

`scripts/collection-cost` on 4 cores, with a load average of 40 to 100 from other work. Each pair is writes/s with an idle collector, then with a backlog:

| Limit | Pairs | Relocated MiB/s | Cost of the means |
|---|---|---|---|
| Byte rate only | 10,775/7,977; 9,892/9,254; 10,159/6,314 | 24 to 28 | 23.6% |
| Also 25% of the time | 12,639/11,637; 10,620/7,846; 8,055/8,907 | 8 to 12 | 9.3% |
| The same, on a later commit | 11,387/10,029; 12,756/12,647; 15,611/12,416; 11,984/11,402; 13,816/14,727 | 10 to 13 | 6.6% |

A batch of copies takes longer when the cluster is busy, so a pause of three times its duration needs no measure of load. On an idle cluster the time to
reclaim 90% of 4 GB did not rise: 60 s, against 70 s before. A lower default byte rate was not tried, since it would slow large and idle clusters too. Expirations
are exempt, because they must keep up with creates. The noise of single pairs exceeds the effect, so the figures need a repeat on an idle machine.

## Measurements of the first release

Its collector found garbage by scanning. The runs used `tenure up` with the `ordered` backend. Servers and load shared 4 cores of a 32-core AMD EPYC
virtual machine, whose disk and other cores were busy with other work.

### Deleting 90% of 4 GB

`go test ./test/space -run '^$' -bench Reclaim -benchtime 1x -v` uses 8 KB objects and the default settings. In 60 s, the storage
servers fall from 8,335 MB to 830 MB, 1.04 × the live data's two copies. The three backend servers end at 1,056 MB.

### Soak

`scripts/soak` runs 2,500 creates, overwrites, deletes and reads per second for 30 minutes, with 262 MiB live, and samples
the cluster every 10 s. The storage servers wrote 47,969 MiB, 7.8 times their quotas of 6,144 MiB. No request failed or
had a wrong answer, and `tenure fsck` found two copies of every piece. Each figure is the highest total over a role's servers:

| Minutes | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|
| Storage disk, MiB | 4,012 | 3,731 | 3,991 | 4,170 | 4,259 | 4,225 |
| Backend disk, MiB | 1,218 | 1,186 | 1,163 | 1,154 | 1,159 | 1,159 |
| Backend keys | 37,732 | 33,766 | 35,582 | 36,063 | 38,329 | 36,950 |
| Backend tombstones | 100,536 | 110,820 | 98,019 | 110,289 | 106,834 | 110,043 |
| Index entries | 641,512 | 638,621 | 640,957 | 618,283 | 611,653 | 601,745 |
| RSS of 2 gateways, MiB | 1,397 | 1,403 | 1,405 | 1,405 | 1,463 | 1,463 |
| RSS of 3 metadata servers, MiB | 530 | 602 | 607 | 617 | 617 | 617 |
| RSS of 3 storage servers, MiB | 207 | 215 | 216 | 216 | 219 | 220 |
| RSS of 3 backend servers, MiB | 1,167 | 1,275 | 1,284 | 1,302 | 1,302 | 1,277 |

The script sets `retry_window = "1m"`, `request_age_limit = "2m"` and `index_cache_size = "32MiB"`. With the defaults, outcomes
accumulate for two hours and the cache is still filling after 10 minutes; no run was long enough to show those level off.

## Small disks, in the second release

Three storage servers with `disk_quota = "2GiB"`, and so with volumes of 32 MiB, ran `tenure bench -w steady --min-age 110s --read-ratio 0
--rate 1200 -d 330s` on a bucket with `--expire-after 120s`, on a 32-core AMD EPYC virtual machine that was busy with other work. No request failed. Once expiry had begun, the disks held
1.40 to 1.54 times the live data's two copies, the open volumes included. Before anything expired they held 1.30 times as much, because at this low rate most appends hold one object,
and are padded to whole 4 KiB records.

# Progress across controllers

## Problem

With a restart of the controller every 25 s, a full cache freed no volume, and 39% of the writes got 507, while the lag metric stayed under 5 s. Each planner began every grace period of 30 s
again. It also condemned and removed only in a round in which every shard's latest report had the current epoch.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| When did a grace period begin? | The map dates each volume's state. A new planner skips one round, in which gateways repeat their reports of uploads | Publishing each upload report changes the volume, which aborts its copies |
| May a volume be removed? | Each shard confirms at any time after the condemnation. The model has mutants for an undone condemnation and for a successor with an older map | Confirmations in the map: a new controller gets them again within milliseconds |
| What is live while a shard moves? | The latest report that included the shard. A moved shard may count twice, which only delays a condemnation | Extrapolating from the other shards: a volume with a few large objects would look dead |
| How long has collection stalled? | Owners echo the time of the last plan to the next controller | A field in the map would need a commit for every round |

A condemnation now wakes the relocators and reporters, and the last confirmation wakes the removal. That takes two waits of up to 5 s each out of a volume's life.
`TestFullCacheIsReclaimedWhileTheControllerKeepsRestarting` repeats the case in the simulator.

The volume planner also starts at once after an election, and dates a sealed volume's last write by its seal. That test then failed for 1 of 60 seeds, against 4 of 40. Its first volumes are allocated before it shrinks the disks, and hold 35 s of writes.

# One pacer

**Problem.** Three mechanisms limited the collector: a rate by the clients' requests, a concurrency by the latency of copies, and a window of uncommitted bytes in the owner. Each had come from one incident.
Under overload they multiplied, and refreshes had no share at all.

| Option | Verdict |
|---|---|
| Only the window | Not built. It grows until commits take 100 ms, which is four times the clients' p99 |
| A window that yields at twice the lowest latency | Not built. It would make `relocation_percent` meaningless, and large objects have no lowest latency |
| Refreshes that never yield | Not built. One pass over a large cache would take ten elevenths of the capacity for hours |
| **Credit that each task spends** | Chosen. The floor, the clients' share and the doubling are three sources of one number |

The floor is closed-loop, at 8 tasks: an open 500/s is more than the fault suite's saturated backend carries. The first version slept for each piece to keep `relocation_rate`, and `BenchmarkRelocation` on four shared cores
gave 5,062 and 3,878 objects/s against the old 5,661 and 5,404. With that spacing inside the pacer it gave 5,420 and 8,003 against 5,788.

A slow scan tried to copy objects that had been evicted meanwhile. The first fix skipped an entry by the write time in the scan's snapshot, and **could lose data**: a copy of a key onto itself
gives it a later time and keeps its pointer. The audit found that by reading, before any release. The relocator now asks the owner.
