# Two serial syncs: copies of log batches, or groups of witnesses

## Problem

The fix of [bug 15](bugs/bug-15-snapshots-of-current-boots.md) made every answer wait until three of five fixed storage servers had synced the owner's observations. That was a third sync in series, after the body and the log put.
On four cores the median at 4,000 creates/s rose from 3–6 ms to 11–22, and the peak fell from 23,700–27,100 to 8,100–18,700. Each of the five also got a call for every commit of every owner.

Three alternating runs of 10 s at `cfc3d9e`, with 200,000 objects stored, had shown the same. Under overload with the owners as the limit, the wait also lowered the goodput by about a quarter, in six of seven pairs of runs.

| Scenario | Figure | `cfc3d9e` | `7f9a478` |
|---|---|---|---|
| `publish` at 16,000/s | Median, ms | 16, 17, 16 | 8.7, 7.1, 6.1 |
| | p99, ms | 36, 37, 38 | 22, 19, 14 |
| | CPU for each write, µs | 191, 185, 187 | 193, 193, 190 |
| `peak` | Writes/s | 28,500; 27,900; 27,100 | 31,000; 33,300; 33,000 |
| `reads` at 40,000/s | CPU for each lookup, µs | 90, 88, 88 | 88, 89, 89 |

With two serial syncs, no outside disk can record that a put has *succeeded*. "Acknowledged, then rolled back" and "the power failed during the put" then leave the same disks.
Refusing both stops every start after a power loss. Serving both is right only if another disk has the batch.

## Options

| Option | Verdict |
|---|---|
| (a) Copy each batch to log witnesses beside its put | **Chosen,** at `1e2fa7c7`. [The protocol](../docs/protocols/witnesses.md) |
| (b) Keep the round, with a cheaper save, and groups of five witnesses for eight owners | Built at `824f4dfd`, and measured below. It keeps three serial syncs |
| Copy only a digest | A seal cannot tell a lost batch from one that was never put. The model has the counterexample |
| Report after the answer | A window of 100 ms failed 4 of 4 runs of bug 15 |
| Run the round beside the fence get | [Bug 501](bugs/bug-501-fence-get-before-the-witnesses.md) |
| Let each copy carry the owner's observations, so that no map needs a round | A lost map would be noticed only at the seal, after a controller had continued from the older one. The current disks could then not return. Not built |

## Measurements

`scripts/bench-commit` on a virtual machine with 32 cores of an AMD EPYC and one disk for all processes. Each cell has three alternating runs of 3 s on an empty store. No answer was unprotected.
Bodies have 8 KiB on four cores, and otherwise 1 KiB. Shapes are gateways, owners and storage servers.

| Case | Figure | `7f9a478`, no witnesses | (a) | (b) |
|---|---|---|---|---|
| 2/3/3, four cores | Median at 4,000/s, ms | 2.8, 3.6, 3.2 | 4.9, 5.9, 5.0 | 5.5, 6.2, 6.6 |
| | p99 at 20,000/s, ms | 13, 22, 15 | 16, 19, 21 | 15, 22, 22 |
| | 256 in flight, creates/s | 29,100; 25,200; 25,900 | 25,500; 21,800; 22,500 | 21,400; 22,100; 22,300 |
| 40/24/24, 24 cores | 1,024 in flight, creates/s | 50,800; 52,200; 51,900 | 38,300; 48,400; 47,500 | 34,700; 33,600; 34,300 |
| 4/60/24, 8,000/s | Median, ms | 3.3, 3.4, 3.6 | 6.2, 6.2, 7.5 | 13, 15, 15 |
| | p99, ms | 8, 13, 13 | 30, 29, 27 | 36, 37, 41 |
| 4/24/24, 8,000/s, 1% of the packets to storage lost | Median, ms | 3.6, 3.3, 3.3 | 6.2, 5.5, 6.0 | 9.9, 9.8, 9.9 |
| | p99, ms | 54, 53, 48 | 56, 56, 56 | 60, 60, 61 |
| 2/3/6, 4,000/s, one disk at 50 writes/s | Median, ms | | 5.5, 4.5, 4.7 | 6.6, 6.0, 6.2 |
| | p99, ms | | 17, 16, 14 | 11, 10, 10 |
| 2/3/8, the same beside two dead servers | Median, ms | | 28, 6.7, 7.0 | 87, 88, 89 |
| | p99, ms | | 926, 1,155, 700 | 169, 177, 169 |

(a) has the lower median everywhere, and a third more throughput in the wide cluster. (b) has the better tail beside a slow disk, since three of five skip it at once, whereas three of three must notice it first.
The last rows begin one second after the fault, and there every round needs the slow disk. In a later run of 12 s at 2,000/s, the p99 of each second after the first was 59 to 379 ms, at a median of 6 to 14.

The target was every figure within 10% of `7f9a478`. It is missed: the peak on four cores is 12 to 13% lower, the wide cluster's 7 to 25%, and the median at a light load is 2 ms higher.

These runs precede the [pacing of batches](batch-pacing.md). [The figures of `220fb29e`](figures-of-220fb29e.md#the-current-release-beside-the-third) have longer ones with it.

## What each change gains by itself

These are variants of (a) in three runs on a noisier host, so only large differences count. The figures are those of the quietest run.

| Variant | Four cores, creates/s | 40/24/24, creates/s | Median at 4,000/s, ms |
|---|---|---|---|
| A list for each owner | 21,500 | 40,600 | 6.2 |
| No protection at all | 25,700 | 51,500 | 3.6 |
| Copies that no witness writes | 28,300 | 53,900 | 4.1 |
| Two copies instead of two of three, with three servers | 24,200 | | 4.8 |
| Copies on the liveness lane | 22,100 | 37,200 | 5.0 |
| 3 ms between batches, and no overlap for 10 ms | 22,700 | 37,500 | 6.9 |

- **The calls cost nothing measurable, and the sync is the whole remainder.** The guess had been the opposite. On this machine all syncs share one device and the servers' cores.
- **So 16 owners share a list.** With one list for each owner, nearly every copy had a sync of its own. Sharing took the wide cluster from 42,100, 44,000 and 43,800 to 38,300, 48,400 and 47,500, and the median with 60 owners from 8.1, 8.0 and 16.5 ms to 6.2, 6.2 and 7.5.
- Two copies instead of three showed no gain in the later comparison (23,100, 21,400 and 22,000), and leave no slack.
- In (b), the cheaper save alone took the four-core peak from 12,600–15,100 to 20,100–23,200, and one fence get for each commit to 22,400–25,500. The groups themselves lost 2 to 4 ms with 24 owners, for the same reason: fewer owners shared each sync.

## Decisions within (a)

- **No periodic round of the log.** Each new map, about every 2 s, forces one. An idle owner then stops copying, and names no list, so a restart of an idle cluster needs no log witness.
  The cluster's five witnesses still get two to four rounds from each busy owner every second, instead of 200 to 700. That still grows with the cluster: 1,000 owners would send about 3,000 calls/s.
- **The journal moves nothing.** Two halves with compaction would rewrite a second of copies, several MB, in the path of the appends. Segments are reused once they hold no live copy.
  A log that stops sending would hold its segments for ever, so the witness asks its owner. A message from the owner could be lost in a restart.
- **Each use of a segment has a salt,** since the rest of an overwritten batch holds clients' keys, which could imitate a frame.
- **The seal puts every copy again,** also those that a list shows. Its own observations then cover them if the backend restarts once more.
- **A round follows every seal.** The first version had the successor put the fence again instead. An independent model pointed out the time between the map and that put: if only the log's replica set
  went back then, a paused owner could acknowledge a batch past the recorded end. The round calls no log witness.
- **A loss of copies is not reported afterwards.** A cluster witness that returns reports the writes that the running history lacks. A copy past a log's end proves nothing, since it may never have been acknowledged.

## How reliably the random rollbacks catch mutants

Ten mutants relied on the 600 seeds of `TestRollbackAtAnyMomentIsRefusedOrLosesNoProtectedDecision`. After batches were paced, no seed caught "a copy protects a batch after an unprotected one",
and the four other mutants of the owner's side were caught by 4, 27, 37 and 48 seeds. Those five now have directed tests. The five mutants of the seal are caught by 31 to 422 seeds.

## Rounds before they are needed

Beside the slow disk and two dead servers, every round needs the slow disk. A busy owner had two to four rounds a second in the path of its answers, and each took two in series: the batches that were put during the first had no copy either.

The model never required that order. A batch may be copied once its dependencies are observed, and a round may run at any time. So `26ea053f` changes no rule:

- **A map** gets its round between its read and its adoption. The process only lags, as it may anyway. A map that moves a shard is adopted at once.
- **A periodic checkpoint** gets its round before it enters the log.
- **The limits** of age and size start a round early, while the copying continues.
- **A slow witness** returned to the list after each penalty, which cost two changes of the list. It now ranks last for five minutes.

`scripts/bench-commit 2/3/8:slow-disk,dead` at 4,000/s, in three alternating runs of two loads of 5 s. The host stalled during the first run of both.

| p99, ms | `767d2957` | `e44dc595` |
|---|---|---|
| From one second after the fault | (983), 256, 623 | (1,376), 17, 15 |
| The next load | (522), 190, 191 | (27), 11, 13 |
| Rounds of three owners in that load | (121), 60, 59 | (44), 43, 40 |

The checkpoints' rounds are bounded by the shards and their flush period, not by the owners. Each busy owner still runs one for each map, so a witness's load still grows, by about half a call per second for each owner.
The controller could run that round once for all, and mark the map as observed. That was not built.
