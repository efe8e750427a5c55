# Removing objects as fast as they arrive

**Problem.** A cache is always full, so each create is followed by a removal, and Tenure had only been measured while it filled. On 62 servers
at 50,000 writes/s with a 125 s lifetime, expiry ran at 20,000/s and freed no volume, because each still had pointers from shards that were
not yet scanned. Writes stopped after 330 s. One owner relocated 360 objects/s over a 4 ms round trip.

## One decision for each object, or a cutoff

`BenchmarkRemoval` in `internal/metadata` drives one real shard over a backend in memory, with outcomes kept for half a lifetime. Its
`per-object` case is the old design with pipelined decisions, and four scans in a lifetime. One run each, on a machine with a load average of 40 to 240;
the `per-object` run had the most contended cores, so its counts of bytes and reads say more than its CPU time.

| For each create | No removal | Cutoff | Per object | No removal, 12 million | Cutoff, 12 million |
|---|---|---|---|---|---|
| The owner's CPU time, µs | 10.4 | 10.9 | 58.7 | 16.3 | 15.3 |
| Bytes written to the backend | 458 | 468 | 1,176 | 721 | 758 |
| Backend reads | 0.003 | 0.007 | 1.03 | 0.008 | 0.011 |
| Peak entries for each live one | grows | 1.8 | 3.0 | grows | 1.8 |

Deleting an entry reads it, logs a record, and writes a tombstone and an outcome. A cutoff does none of that, and the merges that drop covered
entries replace those that a growing index would have made. Per-object removal remains for uploads, and for clearing a group that no rule names.

The counts are kept in every column. In the profile of the cutoff run, they and the write times of blocks take 0.7 µs of the 10.9.
In a whole cluster on an idle 32-core machine (`scripts/removal-cost`), a create cost 191, 186 and 180 µs while filling and 183, 182 and 175 µs in a full cache.

## Where a cutoff lives

The plan was that each owner logs each cutoff, and checkpoints keep it. That is not needed. An owner answers only after a fence check that
started after it read its map, and the fence is put before the successor's epoch is published, so a shard's maps never go back. Cutoffs
therefore live only in the map. `spec/retention.pml` shows what fails if a successor could have an older map.

Two things follow. A lookup must take the map under the shard's mutex: otherwise a replace that read the older map could succeed after a 404.
And a cutoff must stay in the map while any entry that it covers exists. Removing one costs a scan, a deletion for each such entry and a checkpoint,
so a bucket keeps 512 bytes of old groups for free. Review found one more race there, which is now a mutant: a decision that has read an entry from
the backend must read it again if a group was removed meanwhile.

## Where the counts live

| Option | Verdict |
|---|---|
| In memory only, rebuilt by a scan at each open | Not built. Nothing to store or replay, but each takeover would read its shards whole, about 16 GB for an owner at 3 billion objects, just when the backend is busiest |
| The whole table in each checkpoint | Not built. About 2 MB for each shard at 96,000 volumes, which would exceed the log's own bytes |
| The changes since the last flush as an index entry, and a new base when those add up to the old one | Chosen. The sum is additive, so an open needs no read before it serves. The scan remains for format 1 and for changed rules |

A replay can repeat decisions that its checkpoint has. That is harmless for the maxima, but usage would drift with each takeover, so a marker
record shows where counting resumes. The simulation compares usage with a listing at the end of every run.

Counts by age use slots that widen with age, nested in powers of two, and every cutoff is a slot's start. Interpolating within a volume's range of
times would have been smaller, but a quiet bucket's volume spans months, so its usage would have been wrong for as long.

## Wrong guesses

- **The cluster time is fine enough.** It moves in steps of 2 s, so a burst into a small cache would be evicted whole. A cache's writes now add the owner's time since the last step.
- **A volume's age is that of its oldest pointer.** A relocated piece keeps its write time, so one such piece would have sealed each new volume at once. The planner now uses the time since the volume's first append.
- **The oldest quarter is always due for a refresh.** With reads alone, each refresh moves another object into that quarter, and the cache copies itself for ever. The boundary now advances by at most twice the bytes added.
- **The flush date of a run can date its entries.** A merged run takes its newest input's date, so frequent merges would keep covered entries for ever. Each object entry has its own date, for about 4 bytes.
- **Deleting a volume is free.** At equal CPU time, the p99 of the full cache was 24.8, 23.6 and 24.2 ms against 16.2, 14.8 and 14.4 ms while filling. On ext4 with `discard`, the longest synced append
  in the 1.5 s after unlinking a 128 MiB file was 6, 56, 20, 23, 5 and 5 ms; with no deletion 3 to 10 ms; and with truncation by 4 MiB every 20 ms also 3 to 10 ms. Storage servers now delete in such steps.
  The full cache's p99 was then 14.5, 12.0 and 10.0 ms against 17.0, 13.0 and 10.1 ms while filling, at 116 to 122 against 114 to 124 µs.
  That build also had a new write path and backend store, so the steps' own share of the gain is not known.

## Refresh on a hit

`BenchmarkHitRatio`: Zipf exponent 0.9 over 20 times the cache's 120,000 objects, with a 4 ms round trip.

| Objects | Hits | Exact LRU at the cache's size | Exact LRU at the size of all volumes | Volumes ÷ size | Rewritten ÷ created |
|---|---|---|---|---|---|
| 2 KiB, 5,500 lookups/s | 55.1% | 56.4% | 60.5% | 1.43 | 0.11 |
| 8 KB, 6,000 lookups/s | 55.2% | 56.4% | 58.1% | 1.16 | 0.11 |

The first run's cache was only 15 volumes, and its small batches are padded to 4 KiB; which of the two dominates its 1.43 was not measured.
An object with a lifetime is not refreshed. Doing both would need a second time in each entry, and counts in two dimensions.

## Relocation

The old collector ran 64 copies at a time in batches, paused for three times as long, and scanned a volume's pointers three times. Now 512 copies are
in flight across 8 shards, the counts come from the tables, and a scan whose copies all commit is its own proof. A part that was completed
meanwhile has moved its pointers to an object, so that volume is scanned again. `BenchmarkRelocation` on an idle machine gives 7,160, 7,053 and 7,139 objects/s
against 425, 403 and 431; the limit is now `relocation_rate`. The steps were not measured apart.

A pause in proportion to a copy's duration punishes a long round trip, so relocation now yields by the rate of client requests instead.

## Figures of the second release

The machine is a 32-core AMD EPYC virtual machine. The runs marked *busy* shared it with other work, at a load average of 40 to 360, so their latencies overstate those of a dedicated machine.
[Benchmarking](../docs/benchmarking.md) explains the workloads and the figures.

| What | Result | Command |
|---|---|---|
| CPU time of all servers for a create of 1 KiB, at 25,000/s and a million entries in one shard | 116 to 122 µs in a full cache, and 114 to 124 µs while filling, in three runs each. The p99 is 10 to 15 ms, and 10 to 17 ms | `scripts/removal-cost` |
| An owner's CPU time for a create, without the network; *busy* | 10.9 µs with removal and 10.4 µs without at a million entries; 15.3 and 16.3 µs at 12 million | `go test ./internal/metadata -run '^$' -bench Removal -benchtime 1x -entries N` |
| Hit ratio under Zipf reuse, with 8 KB objects and a 4 ms round trip; *busy* | 55.2%. Evicting exactly the least recently used object gives 56.4% at the cache's size, and 58.1% at the size of all volumes. Refreshes write 0.11 bytes for each byte created | `go test ./test/space -run '^$' -bench HitRatio -benchtime 1x -run-duration 4m -lookup-rate 6000` |
| Relocation by one owner after random deletes, with a 4 ms round trip | 7,050 to 7,160 objects/s | `go test ./test/space -run '^$' -bench Relocation -benchtime 1x` |

### A full store for 15 minutes

`RATE=9000 SIZE=1KiB go test ./test/space -run '^$' -bench Steady -benchtime 1x -timeout 0 -run-duration 15m` made 7,140 writes/s with a lifetime of
2 minutes and a 4 ms round trip, on disks that hold 5.5 minutes of writes; *busy*. It killed an owner and a storage server on the way. No request failed or
had a wrong answer. The p99 was 178 ms in the first tenth of the run and 180 ms in the last. In between, other work starved the machine: the p99 of the whole run
was 7.7 s, and 0.16% of the operations could not start in time. Outcomes were kept for 3 minutes. Each figure is the highest total over a role's servers:

| Minutes | 0–2.5 | 2.5–5 | 5–7.5 | 7.5–10 | 10–12.5 | 12.5–15 |
|---|---|---|---|---|---|---|
| Live data in one copy, MiB | 1,021 | 1,054 | 1,099 | 1,130 | 1,059 | 1,058 |
| Storage disks, MiB | 2,457 | 2,478 | 2,319 | 2,910 | 2,513 | 2,605 |
| Index entries, thousands | 1,074 | 2,071 | 2,076 | 2,071 | 2,046 | 2,034 |
| Backend disks, MiB | 1,487 | 2,142 | 2,428 | 2,548 | 2,587 | 2,528 |
| Memory (RSS) of 3 metadata servers, MiB | 432 | 506 | 599 | 562 | 569 | 624 |
| Memory (RSS) of 3 backend servers, MiB | 1,214 | 2,342 | 2,719 | 2,602 | 2,523 | 2,471 |

Storage use never exceeded 1.36 times the live data's two copies, the open volumes included. The backend servers of this run still stored their values in Pebble,
so their rows show that use levels off, but not the size that the present [value logs](../docs/formats/backend.md#value-logs) need.

With `CACHE_SIZE=400MiB RATE=20000 SIZE=512 LIFETIME=50`
and `-run-duration 200s`, a cache took 15,900 writes/s through the same faults with no failed request. It refreshed 13 MiB and dropped 16 hits. Storage use reached 1.55 times
the live copies, and the p99 was 49 ms in the first tenth and 410 ms in the last; *busy*.

`scripts/steady CONFIG` runs the same load against a cluster on separate machines.

## The tail of a full cache

**Problem.** `steady` at 16,000 writes/s had a p99 of 598 ms in six minutes, and plain creates about 30 ms in 20 s.

All runs below had the servers on three pinned cores of a shared machine, the generator on a fourth, and the data on tmpfs. One of 330 s, with 6,000 writes/s of 1 KiB, had a p99 of 979 ms.
But the gateways had counted only 3 of 2.4 million PUTs above 128 ms. **The stalls were the [generator's](load-generator.md#idle-connections):** its dials, one garbage collection, and one start of the profiler on its core.
With the generator's pool and page faults fixed, and the relocations below gone, the same run had a p99 of 16 ms, and no second above 60 ms. Those three changes were not measured apart. The run at 16,000/s on a disk was not part of this.

| Work of a full cache | Share of the servers' CPU time, in two profiles | Change |
|---|---|---|
| Refreshes and their rounds | 0.9% to 1.1% | Spread over three quarters of a second, in place of one burst |
| Freeing volumes | 0.3% to 0.8%, but 40% of a core for a moment | 50 MiB/s for each volume, where four at a time took 200 MiB/s each |
| Scans, relocations and reports | 0.1% with 8 KiB objects, and 1.2% with 1 KiB | The oldest volumes are left to the cutoff: no relocation and no scan, against 57,000 pieces and 2.1 million entries. The volumes held 1,191 MB at the end, against 856 |
| Maps | 0.4% to 0.6% | None |
| Merges and flushes | 0.4% to 0.7%, up to 2.4 million entries | None |
| Reads of the index, mostly for lookups of old objects | 1.7% to 3.7% on the owners alone | None |

`7a4c9e0` against the same commit with these changes and the pacer, alternately, with the fixed generator, 4,000 writes/s of 8 KiB and 1,000 lookups/s in a cache of 1 GiB, for 85 s:

| | Median, ms | p99, ms | p99.9, ms | Owners' µs for each write | All servers' |
|---|---|---|---|---|---|
| Before | 4.4, 4.2, 4.7 | 20.1, 23.0, 25.0 | 37, 47, 50 | 186, 176, 177 | 686, 667, 669 |
| After | 4.7, 5.1, 5.4 | 21.5, 22.9, 22.7 | 38, 34, 39 | 187, 185, 185 | 687, 679, 676 |
| After, with the old pool in the generator; one run | 5.8 | 27.0 | 60 | 184 | 675 |
| `publish` at the same rate of writes; one run of 40 s | 3.2 | 16.1 | 25 | 160 | 632 |

So smoothing lowers the p99.9 a little and leaves the p99, and it costs about 1% of CPU time and half a millisecond of the median. Most of the distance to `publish` is probably the lookups: they add a quarter to the operations.
The wrong guess was that a cutoff lowers a volume's live count, so that every volume would be relocated on its way out. Only refreshes, overwrites and padding do.
