# Finding dead bytes: counters or scans

**Problem.** Storage servers keep no index of objects, so only the owners know which bytes are live. R19 needs proof from
every shard that a volume has no pointer, and the policy needs an estimate of each volume's live share.

| Option | Verdict |
|---|---|
| Live counters per shard and volume, updated by each decision | Not built. It adds work to every write and up to 96,000 counters (24 TB) to each checkpoint, a miscount deletes live data, and relocation needs a scan anyway |
| Keys inside extents, to drive relocation from the volume | Not built. Extent contents prove nothing under R19, so the scan remains |
| A throttled scan of each changed shard | Chosen. It stores nothing, and one pass gives counts, relocations, expiry and the proof |

The price is delay: a volume needs three scans (count, relocate, prove). That is seconds on a small store. At 125 million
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
