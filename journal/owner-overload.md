# An owner under overload

## Problem

Gateways now limit the load. An owner still needs bounds, and the ones it had coupled unrelated requests:

| Mechanism at `6a2e6f6` | Evidence |
|---|---|
| One counter of blocked requests, above which every request was refused | 2,100 lookups that waited for one index read delayed a create on another shard by 296 ms |
| Each listing had a goroutine at once | 1,000 listings on one core left 59 other requests/s, at a p99 of 9.1 s |
| A document was charged its size before its read, and its parsed size only afterwards | One patch to each of 40 documents of 3.6 MiB took 922 MiB under `GOMEMLIMIT=384MiB` |
| A completion read, decoded and joined its parts on the loop, under the shard's mutex | 32 ms of mutex for 10,000 parts |

The figures here are single runs on a shared machine, of the tests and benchmarks that each section names.

## Waiting requests

Options: a limit for each shard and for each key; fair queueing; or dynamic thresholds, as switches use for their shared buffers. Fixed limits
need three numbers, and strand memory or overcommit it. Nothing needs to be queued fairly, because these requests do not compete: each waits for its own read.
So a request may wait while its shard and its key together hold less than is free. That is one comparison of three atomic counters, and needs no setting.
A request that is decided at once never looks at them, which is what removed the coupling.

With the document budget it replaced eleven options: `MaxBlockedRequests`, eight of patches and two of the log. Five of those became constants.

## Listings

The loop has no priority in Go's scheduler. It is preempted every 10 ms, and then queues behind every runnable goroutine. So the fix bounds
those goroutines, and not the listings' CPU time: eight page reads and four patch computations run at once. The others wait, and are dropped if their sender's timeout passes.

`BenchmarkOwner -listings 1000 -depths 2` on one core:

| | Other requests/s | Their p50, p99 | Pages/s | Resident memory |
|---|---|---|---|---|
| `6a2e6f6` | 59 | 255 ms, 9.1 s | 150 | 588 MiB |
| Bounded | 3,600 | 14 ms, 107 ms | 395 | 184 MiB |
| Bounded, without listings | 18,800 | 4 ms, 8 ms | | 152 MiB |

## Documents

A document's parsed size is known only from its body: from 3 to 80 times that. One pool would deadlock, with bodies that hold it and wait for more. Releasing the body's share
first leaves all bodies uncounted. So bodies that are being read have a pool of their own. A first-in, first-out semaphore would put a small manifest behind every
large one, so a request is admitted whenever it leaves as much again, or an eighth of the pool. Idle documents are a cache, which replaced the idle goroutine of each key.
The 40 documents now take 139 MiB (`TestLargePatchedDocumentsStayWithinTheMemoryLimit`).

## Completions

Moving the decision to a goroutine would gain nothing, since the loops would wait for the shard's mutex. A goroutine now reads the parts and builds the record that removes them,
and a second one joins them. `BenchmarkCompletion` fell from 32 to 9–11 ms. The mutex still covers 10,000 tombstones, the counts and the encoding of the version.
The benchmark also showed that each part upload decoded the key's current version, at over 1 ms if that had 10,000 parts. It needs none.

## Flushes and merges

The unflushed size used to fall only when a round had flushed every shard, so an owner at the limit stopped for a whole round. It is now measured from the oldest
checkpoint, and falls with each shard. Each merge was slowed by up to 16 times according to its own index's run count, but all share one throttle and four slots.
So three relaxed merges could hold an urgent one to a 49th of the rate. The most urgent index now sets the pace of all. Both were found by reading, and not measured.

## Memory that did not level off

The first guess was a leak. Heap profiles of nine minutes of `steady` on a full cache show none. Between minutes three and six, the growth was in the filters and block
indexes: about 6 MB for 1.8 million entries. An evicted object remains an outcome for `retry_window` plus `request_age_limit` (R21), so a full cache's index grows for two hours.
The collector's slack doubles that. The index cache also took 43 MB for a nominal 32 MiB, because its pages grew by `append`.

The filters cannot be evicted, since every create probes them. So the cache now yields their memory, down to a quarter of its size, and sizes each page by its predecessor.
In the same run afterwards, the cache fell from 29 to 18 MB between minutes three and eight while the filters grew, and the live heap was 334 and 333 MB, ballast included.
By calculation, memory at the default of 256 MiB is level up to about 50 million entries on one owner, and grows by about 4 bytes for each further one.

## The circuit breaker stays

Without `metadata/breaker`, 300 seeds of the simulation pass, and `TestOwnerWithoutSomePartitionsLosesItsShards` fails: an owner that is cut off from two of six backend servers keeps its
lease and serves nothing. The relay of `rpc` could replace it, but finds its relays in the map, which is in the backend, and would copy every backend call. That was not built.

## Quotas

A patch group was admitted as a whole, so one oversized patch refused its neighbours. Each patch is now checked against the free quota as the group began, and rolled back alone.
If other keys use that quota before the group is staged, the group is sent again.

A new incarnation took an unknown size as 0. Storing the totals in the map would cost a version each second. Instead the controller's server passes on its own
estimate while the shards' reports are incomplete. If it has none either, writes that add bytes get `StatusRetry`.
