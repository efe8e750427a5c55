# Bug 45: a few large uploads through several gateways stopped all writes (partly open)

**Found by** an independent model, testing under load. The journal already admitted that the gate of uploads limited nothing.

**How it showed.** With three storage servers at 100 Mbit/s, 32 uploads of 8 MiB through four gateways all failed, and 1,049 of 1,175 appends were repeats. One client on a link of 10 Mbit/s never stored 8 MiB.
256 uploads through one gateway were all admitted, none finished in 20 s, and they went on after their clients had left.

**Cause.** An upload's permit ended at its next read of the client, so the gate saw no latency, and each gateway kept 16 MiB in flight at any bandwidth. A chunk was repeated after 400 ms without an acknowledgement and timed out after 3 s, whatever chunks usually took.

**Fix.** Each chunk holds a permit from its send to its acknowledgement, so the gate sizes the bytes in flight. Both limits follow the mean latency of chunks.
The first chunk is the upload's admission: it queues in order with the chunks of the admitted uploads, and is refused after 3 s. An upload whose chunk has waited 2 s ends if its client has hung up.

Admitting uploads like small requests, behind all admitted work and for 1.5 s, was rejected without a run: a few uploads fill the window, so the ten parallel parts of one ordinary client would be refused.

| Run, once each on a shared machine | Before | After |
|---|---|---|
| 16 clients, 4 gateways, capacity 18.8 MB/s | 48 of 62 fail, 2.2 MB/s | None of 86 fails, 15.9 MB/s |
| 32 clients | All fail | None of 97 fails, 16.6 MB/s |
| 48 clients, 12 gateways, capacity 56 MB/s | 145 of 178 fail, 5.2 MB/s | None of 281 fails, 52.7 MB/s |
| One client at 10 Mbit/s | All fail | None of 6 fails |
| 256 clients of 4 MiB, with a timeout of 20 s | All time out | 210 succeed, and the other attempts are refused after 3 s. Another key's uploads take 0.5 s |

**Test.** `TestSlowStorageGetsEachChunkAboutOnce` and `TestUploadsBeyondTheBandwidthAreRefusedAndTheOthersFinish`.

**Cost.** Large uploads can now be refused, and later than small requests. A new gateway starts with one chunk in flight, and doubles that in each round trip.
About 6% of the appends were still repeats. Where chunks are slow, failover from a stalled disk takes four times their latency. `scripts/bench-overload` was not run, because the machine was overloaded.

**A regression of the fix.** An independent model found that each part was refused after 3 s like a new upload, so 6 of 8 parallel `aws s3 cp` jobs failed at 50 Mbit/s, where none had before.
A part now waits for 20 s (`TestPartsWaitLongerForTheBandwidthThanOtherUploads`). Never refusing one would leave nothing to limit a flood of parts. All 8 jobs then finished, in 87 s against 77 s before bug 45's fix,
and all 12 at 100 Mbit/s, in the same 67 s. A range of an object waits as long (`TestRangesWaitAsLongForTheBandwidthAsParts`): none of 8 parallel downloads then failed at 40 Mbit/s, against 5, and all 8 before bug 45's fix.

**Many gateways.** The same model found that the collapse returned once one chunk from each gateway took about 2 s. With 40 gateways and three servers at 100 Mbit/s, over 95% of the uploads got 503,
at 1.0 to 1.6 of 18.8 MB/s, and no refusal was counted. A gate cannot go below one chunk, and a gateway learns the latency only from successes, so it repeats every chunk.
Raising the mean after a chunk's timeout was tried in three forms: to half of the wait, to all of it, and also for a server that seems unreachable. The first two saved 34 and 30 of 40 uploads in the simulator.
On real processes the goodput was 1.1, 0.5 and 0.2 MB/s, so none was kept.

Only the storage server sees all senders, so it now has a gate for each direction, whose permits are **slots**. A gateway asks for one before each large append or read, unless [it has reason not to](bug-186-slots-held-by-slow-gateways.md).
A chunk's late reply counts, and the wait for a slot is neither a stall nor base latency. With 40 gateways and three servers at 100 Mbit/s, none of 117 uploads failed, at 17.8 of 18.8 MB/s, and none of 184 downloads, at 33.6 of 37.5 MB/s.
The tests are `TestGatewaysWhoseChunksAllTimeOutBackOff` and `TestDownloadsThroughManyGatewaysFinishOnSlowStorage`.

Slots cost two calls for each chunk and server while they are in use. A gateway that dies with many delays the others' slow transfers by 3 s (`TestSlotsOfADeadGatewayDelaySlowTransfersBriefly`).
A chunk that is lost on its way to a server that answers others is repeated after 5 s instead of 3 s.
On a fast network, one short run each showed no loss against `0afbe3f`: 695 against 562 MB/s for uploads, and 1,757 against 1,467 for downloads. Behind a paused server, uploads made 500 to 540 MB/s against 580 to 860.

**Long queues.** Uploads still timed out once one MiB from each gateway took over about 4 s, and no refusal was counted. Counting the timeout from the grant of the slot had been tried alone, and was worse.

| Cause | Fix |
|---|---|
| The wait for a slot counted toward the chunk's 10 s, the call's timeout, and the 12 s of a stall in the gateway's gate | The server answers its waiters each second while it completes transfers. That restarts all three |
| Nothing limited the queue | The server refuses an upload's first MiB after 6 s, and serves access keys in turn. The gateway counts that as an overload of storage. The 3 s of a gateway are below the queue of `TestGatewaysWhoseChunksAllTimeOutBackOff` |
| A transfer that outlasted its slot was no progress, so all waiters failed together | Its late release counts |

Real processes, 40 gateways and three storage servers, on four heavily shared cores:

| Load | Before | After |
|---|---|---|
| 40 uploaders, 40 Mbit/s | 20 of 60 fail, 5.3 of 7.5 MB/s | With uploads half as large, 0 and 7 of about 82 fail in two runs, all among the first, at 6.1 and 5.6 MB/s. The status reports the refusals |
| 160 uploaders, 40 Mbit/s | Not run | 109 of 250 are refused and one fails, 6.4 MB/s. 239 of 296 failed until a gateway kept using slots during a long wait |
| 40 uploaders, 100 Mbit/s | None fails, 17.8 of 18.8 MB/s on idle cores | None of 105 fails, 16.9 MB/s |
| 40 downloaders, 40 Mbit/s | Not run | None of 113 fails |

The tests are `TestUploadsInALongQueueForSlotsFinishAndNewOnesAreRefused` and `TestPartsOutlastALongQueueForSlots`.
An upload that uses slots sends its second MiB only once the first is stored. A refusal may waste one MiB on the other server, and took 9 s or more.

**First chunks.** Each gateway sends its first chunks without slots. If those needed about 10 s in all, they and their repeats timed out, and the collapse lasted.
Having idle gateways ask for a slot first fixed that at 25 Mbit/s, but was taken out again, because it held back ordinary bursts ([bug 190](bug-190-slots-hold-back-bursts.md)).

| Cause | Fix |
|---|---|
| A chunk timed out, or was repeated, while its bytes were crossing the link | [Timeouts follow a connection's progress](bug-187-window-after-a-bandwidth-drop.md) |
| A server counted only released slots as progress. While it worked on first chunks, its waiters failed after 4 s, and were repeated without slots | Every large append or read that it completes counts, and so do the gateways' reports of transfers that advance |
| The refusal of a repeat's slot ended an upload whose first attempt was advancing: 33 refusals and 2.6 MB/s at 25 Mbit/s | Such a repeat is not refused |

Real processes, 40 gateways with one client each, and three storage servers, on two cores, once each:

| Load | `43cfe07` | After |
|---|---|---|
| Uploads, 25 Mbit/s | All 126 fail | 44 succeed, 3 are refused and 3 fail, at 3.4 of 4.7 MB/s |
| Uploads, 100 Mbit/s | Not run | None of 128 fails, 16.9 MB/s |
| Uploads, 10 Mbit/s | Not run | 3 succeed, 11 are refused and 46 fail |
| Downloads, 10 Mbit/s | 79 of 88 fail, until the end | 18 of 55 fail |

The last three rows were measured before the third fix. The test is `TestUploadsAreRefusedOrFinishAtAnyBandwidth`.

**What remains.** First chunks that wait over 10 s for a *disk* still time out: in the simulator 1 to 4 of 40 uploads at 450 ms for each MiB, and 8 at 700 ms. The others finish or are refused.
`TestFirstChunksOutlastAnyQueueOfTheDisks` is expected to fail. On real throttled disks it is far worse: nearly all uploads fail, as the next section shows.

At 10 Mbit/s, the link's queue in these runs holds about one packet for each connection. They presumably back off for longer than any timeout, which was not traced.
A timeout of 10 s for large reads lowered the failed downloads from 22 of 53 to 14 of 54. It was not kept, since two rounds would exceed the 12 s of a stall.

## Disk progress and smaller first chunks

Both were built, and neither was kept.

- **Queries.** A gateway asks twice a second about a chunk that has taken a second. The server confirms it if that append is queued, and the disk has completed a large one within a second. That restarts the chunk's timeouts.
- **Small first chunks.** An upload's first chunk, or a download's first read, is about 260 KiB, and nothing follows until it has completed.

Real processes, 40 gateways and three storage servers, once each, with up to seven clusters on six cores. A slow disk is a loop device with a cgroup limit on its writes.
Bodies are 4 MiB, or 2 MiB with 160 clients. Each cell has the requests that succeeded, were refused, and failed.

| Limit and load | Unchanged | Queries | Queries, and 4 concurrent writes at most | Small first chunks |
|---|---|---|---|---|
| Disks at 2.5 MB/s, 40 uploaders | 5, 0, 55 | 12, 0, 44 | 36, 4, 4 | 40, 0, 0 |
| Disks at 1.5 MB/s, 40 uploaders | 0, 0, 80 | 0, 0, 80 | 40, 0, 0 | 40, 0, 0 |
| Disks at 2.5 MB/s, 160 uploaders | 5, 0, 228 | | | 154, 12, 0 |
| Disks at 1.5 MB/s, 160 uploaders | | | | 96, 45, 21 |
| Links at 25 Mbit/s, 40 uploaders | 39, 5, 3 | 42, 0, 1 | | 53, 1, 4 |
| Links at 10 Mbit/s, 40 uploaders | 3, 1, 67 | | | 32, 10, 41 |
| The same, with one upload each | 5, 0, 35 | | | 10, 0, 30 |
| Links at 10 Mbit/s, 40 downloaders | 23, 0, 55 | | | 38, 0, 20 |

A prototype of the queries passed `TestFirstChunksOutlastAnyQueueOfTheDisks`, whose disk serves one write at a time. A real server starts all writes at once, and at 1.5 MB/s one completed none for over 20 s, so it has no progress to report.
A limit on concurrent writes, with 70 s for a queued append, fixes that. But a fixed limit would throttle fast disks, and the queries alone failed at least three of the gateway's tests.

Small first chunks clearly help, but add a write and a round trip to every large upload, and failed two tests of the storage client. So they were narrowed to uploads of over one chunk, through a gateway that has stored none for 10 s.
Two forms of that were run, with 40 uploaders of 2 MiB and disks at 2.5 MB/s:

| The gate charges the small chunk for | Real processes | Existing test that fails |
|---|---|---|
| Its own size | 55, 0, 0 | `TestUploadsBeyondTheBandwidthAreRefusedAndTheOthersFinish`: the admitted uploads take 15.7 s, against a limit of 15 s |
| A whole chunk | 44, 4, 0 | `TestUploadsInALongQueueForSlotsFinishAndNewOnesAreRefused`: 37 or 38 uploads are stored, against a minimum of 40, in five of six seeds. All six pass without the change |

Sending no small chunk while slots are in use left the second test at 36. Those tests' disks take the same time for a write of any size, as a disk that is limited by seeks does, so the extra write presumably costs capacity there.

## First chunks that add no write, and adaptive limits on the disk

Two forms of each were built. None was kept, since each makes uploads fail on another kind of slow disk.

- **Split.** The first upload of a gateway that has been idle for 10 s begins with 260 KiB, or with its body's remainder if that is longer. The number of chunks stays the same, and a short last one becomes large.
- **Long second chunk.** That upload begins with 260 KiB, and its second chunk has 1.75 MiB. The number of large writes stays the same too.
- **Gate.** A storage server's large writes pass a `flow.Gate`, which starts at about 4 MiB.
- **Little's law.** The server keeps in flight what its disk would complete in 3 s, and at least 4 MiB.

Each run has 40 gateways with one upload of 4 MiB each, and three storage servers. The real processes ran once each, with up to three clusters on four cores.

| Case | Unchanged | Split | Long second chunk | Gate | Little's law |
|---|---|---|---|---|---|
| Real disks at 2.5 MB/s: failed uploads | 35 | 0 | 0 | 0 | 40 |
| Real disks at 1.5 MB/s: failed uploads | All, as above | 0 | | 0 | |
| Simulated serial writes of 700 ms: mean failed uploads in 48 seeds | 5.8 | 7.1 | 7.1 | 3.4 | |
| Seeds of 48 that fail `TestUploadsInALongQueueForSlotsFinishAndNewOnesAreRefused` | 1 | 15 | 6 | 1 | |
| Seeds of 48 that fail `TestGatewaysWhoseChunksAllTimeOutBackOff` | 11 | 19 | 0 | 5 | |
| Simulated parallel writes of 1.5 s: time for all uploads | 15 s | 17 s | 14 s | 45 s | 31 s |
| Parallel writes of 2.5 s: failed uploads | 0 | 0 | 0 | 2 | 0 |
| The same with 160 uploads of 300 KiB: refused or failed | 0 | 0 | 0 | 37 | 0 |
| Parallel writes of 3 s: refused or failed uploads | 0 | | | | 11 |

In the first row, the two forms of first chunks were earlier prototypes, which shortened every upload until a chunk had ended.
The split passed the existing tests of the gateway and the storage client, but only because of their seeds. A short chunk gains nothing where seeks are the limit.
A limit on the server cannot tell a lack of bandwidth from a long latency until it has tried a higher concurrency. Why the last form did not help on real disks was not traced.

## The long second chunk on slow links and with little memory

It was compared with `b7bd0e1`, and rejected: it stores more uploads on some slow clusters, and fewer on others.

Real processes, with both versions running at the same time on four overloaded cores. So only the two cells of a row are comparable, and small differences in time are noise.
Except in the first row, there are three storage servers, and the uploads begin through idle gateways. Bodies are 4 MiB unless stated.

| Case | Unchanged | Long second chunk |
|---|---|---|
| Gateway's uplink at 40 Mbit/s, continuous uploads of 4 MiB and 300 KiB: goodput | 18.4 Mbit/s | 18.7 Mbit/s |
| Uplink at 40 and at 10 Mbit/s: median of three single uploads | 1.8 and 7.2 s | 1.8 and 7.1 s |
| Uplink at 4 Mbit/s, 2,000 KiB: 503s in six single uploads | 4 | 0 |
| The same at 2 Mbit/s: 503s in two uploads | 2 | 2 |
| Storage links at 10 Mbit/s, 12 gateways: time for all, with no failure | 38, 39 and 38 s | 35 and 37 s |
| The same with 2,000 KiB | 18, 26 and 23 s | 19, 18 and 17 s |
| Storage links at 25 Mbit/s, 40 gateways: 503s in 40 uploads, in two runs | 7 and 23 | 23 and 33 |
| Storage links at 1 Gbit/s: median of 24 single uploads | 0.18 s | 0.24 s |
| The same with no limit | 0.18 s | 0.20 s |
| Memory limit of 512 MiB and of 256 MiB: 503s in 64 uploads | 0 and 2 | 0 and 2 |
| Memory limit of 128 MiB, 8 uploads | All succeed | 2 get 503, and 6 have no answer after 90 s |

Under a still higher CPU load, a run with 40 gateways stored no upload with either version, and one cluster of 12 gateways was not created in time.

The last row is a deadlock, by reading: the long chunk waits without a timeout for 2 MiB of a window that may be as small as 1 MiB. Omitting the short first chunk in such a gateway should avoid it, but would change no other row.

| In the simulator | Unchanged | Long second chunk |
|---|---|---|
| Healthy cluster: pieces of six sizes of body, from 1,100 to 70,000 KiB | 1, and 2 for the largest | The same |
| Delay of 10 ms to storage: one upload of 2,000 KiB, and of 8 MiB | 23 and 49 ms | 24 and 49 ms |
| Storage links at 10 Mbit/s, 12 gateways: mean time for all in 15 seeds | 30 s | 37 s |
| Serial writes of 450 ms, 40 uploads of 1,100 KiB: mean stored in three seeds | 0 | 28 |
| Seeds that fail `TestUploadsInALongQueueForSlotsFinishAndNewOnesAreRefused` | 0 of 16 | 2 of 19, with failed uploads |
| Seeds that fail `TestPartsOutlastALongQueueForSlots` | 0 of 28 | 1 of 28 |

**Left to try.** No idea is known that makes no case worse. The long second chunk with a check of the window's size remains a trade, and why it failed more uploads at 25 Mbit/s was not traced.
It also does nothing for bodies of up to 1 MiB, for downloads, or for a gateway that is already busy.

## One deadline for all attempts

Since the [attempt runner](../attempt-runner.md), the queue reports of every attempt extend an upload's deadline, and not only those of its first two. With simulated serial writes of 700 ms, no upload timed out in 12 seeds, against 3 to 8 of 40 in each.
Most of those are now refused instead, and 11 to 13 are stored, against 9 to 13. `TestFirstChunksOutlastAnyQueueOfTheDisks` now uses 1.5 s, where 6 to 9 still time out.
Real throttled disks were not measured again. They complete no write for a long time, so they send no report.

A trace of a gateway whose own link has 4 Mbit/s showed why single uploads fail there. The link's queue delays the probes of health by over half a second, so working servers count as silent, and each failover adds a chunk to that queue.

## No simpler rule

The simplest rule would be that a transfer never times out while its server answers. But a disk that completes none of its writes for 20 s cannot be told from one that hangs, and P5 needs a gateway to leave that one within seconds.
That conclusion is from reading the permits and the attempts above. Nothing further was built.
