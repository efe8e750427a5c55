# Bug 398: an upload that had failed kept its client waiting for over a minute

**Found by** an independent model, testing fairness on slow links: two large PUTs once had no answer in 100 s.

**How it showed.** Three of four storage hosts had links of 4 Mbit/s, and one of those servers was paused. Three clients uploaded 4 MiB through one gateway, and three downloaded.
The slowest PUT got its 503 after 145 s. In a trace of another run, one chunk failed after 25 s, and an earlier chunk of the same body took 89 s.

**Cause.** A body waited for its chunks in order, so it saw a failure only once all earlier chunks had ended. Those could also exceed their documented time ([bug 399](bug-399-transit-time-of-each-attempt.md)).

**Fix.** The first failure of any chunk ends that wait.

| Real processes, with the fixes of bugs 395 and 399 | Slowest PUT of each run, in seconds |
|---|---|
| `15bf3d2` | 25, 31, 36, 36, 38, 38, 79, 86, 145, and the traced run above |
| After | 31, 33, 35, 38, 42, 49, 51, 67 |

**The other waits of a large upload,** from reading the code. None is unbounded, but no limit covers their sum, since a body may have any size.

| Wait | It ends |
|---|---|
| A permit of the gateway's gate | In turn, or after 12 s without progress. A first chunk is refused sooner |
| Memory for a chunk | When chunks in flight end |
| A storage server's slot | In turn, or after 4 s without progress. Each slot expires after 3 s |
| The appends | After 10 s, plus up to a minute on a slow link |

A body that is waiting for its next permit, or for its client, still sees a failure only after that wait. A download delivers its earlier bytes first, so it has no such mistake.

**What failed.** One signal for all chunks of a body woke it after every chunk. That changed the simulator's schedule, and failed `TestGatewaysWhoseChunksAllTimeOutBackOff`, which fails in 11 of 48 seeds with the final form too.

**Test.** `TestLargeWriteFailsAsSoonAsAnyChunkHasFailed`.

**Cost.** A retry can begin while more chunks of the failed upload are in flight. Those still hold their permits. [Bug 395](bug-395-uploads-stay-on-slow-links.md) has the overload benchmark.
