# Bug 435: reads of an object with many parts exceeded a gateway's memory limit

**Found by** an independent model, testing memory under load.

**Symptom.** 4,000 connections read 1 KB of an object with 1,000 parts while its storage servers were paused for 3 s. A gateway exceeded its 512 MiB.

**Cause.** Each read kept the whole decoded entry, about 100 bytes for each part, until its response ended. It was charged only 24 KiB and the length of its range.

**Fix.** `Object.SelectRange` keeps only the pieces of the range, and no part summaries. Downloads, copies, comparisons and readers that follow a relocation call it before they wait.
A download is charged for its pieces beyond 64. If it must wait for that memory, it releases the version first, and repeats the lookup afterwards.
Charging the whole entry was rejected without a trial: a small read of 10,000 parts would cost 1 MB, and be refused where it now succeeds.

**Other requests.** HEAD, GetObjectAttributes and ListParts use their reply without a wait, and their response is charged. Listings, completions and patches receive no entry.
A copy or comparison has at most 5 GiB, which is about 40 KB of pieces, beside a charge of 1 MiB or more.

**Tests.** `TestRangeReadDoesNotKeepThePiecesOfOtherRanges` and `TestDownloadIsChargedForItsPieces` in `internal/gateway/s3` fail without the fix.
`TestRangeReaderFollowsARelocationThatSplitsItsPiece` and `TestSelectRangeKeepsExactlyTheOverlappingPieces` check the offsets.

The gateway's peak on real processes, with 4,000 connections and one run each. The limit was `GOMEMLIMIT` at 90% and SIGKILL above 512 MiB, so garbage alone reaches about 430 MiB.
A build with a lower minimum part size wrote the objects of over 720 parts, and unchanged builds read them.

| Request | Parts | Paused for 3 s | `15bf3d2` | Fixed |
|---|---|---|---|---|
| GET of 1 KB | 720 | Storage | 437 MiB | 400 MiB |
| GET of 1 KB | 2,000 | Storage | Killed | 420 MiB |
| GET of 1 KB | 10,000 | Storage | Killed | 386 MiB |
| GET of 1 KB | 10,000 | None | 421 MiB | 397 MiB |
| Slow GET of the whole object | 10,000 | None | Killed | 404 MiB |
| UploadPartCopy of 1 KB | 720 | Storage | 292 MiB | 293 MiB |
| HEAD; GetObjectAttributes; ListParts | 720 | Metadata | 406; 434; 432 MiB | 390; 438; 424 MiB |

**Cost.** Fewer whole downloads of such an object run at once: 34 instead of 55 for 10,000 parts on that gateway, and 58 instead of 61 for 720.

**Not changed.** The owner still sends the whole entry for each lookup. It peaked at 368 MiB in these runs, with one gateway. More gateways were not tried.
