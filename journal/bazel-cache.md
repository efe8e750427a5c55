# Bazel's cache

## Problem

Eviction kept 41 action results and 1 of their 163 blobs, and the next default Bazel build failed with exit code 39. `grpc://` got 400, and Buck2, Pants and Siso speak nothing else.

## When a blob counts as present

Bazel does not download what it does not need yet, so a hit is a promise. A lookup marks its object, but a mark behind the owner's [hand](cache-hits.md) does not hold the cutoff.
In the simulator's test, 118 of 143 first hits near the cutoff were that late, and one of their objects was lost. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Miss below the map's `RefreshBefore` | The hand follows that by up to two slots, so each hot blob would miss once in every revolution. A gateway's map can also be older than the owner's |
| Miss in the last three hours before eviction | The same, and it needs a forecast |
| The gateway copies the blob | A reader would write, and a hit could take minutes |
| **The owner says whether the mark came in time** (R53) | One flag in its reply. The gateway asks again every 50 ms for up to a second, since the late hit has started the refresh |

Expiry has no refresh, so there a blob goes missing early, and its next upload restarts its age.
A crash still loses the latest marks. Making each hit durable would turn every read into a write, and Bazel can repeat a build.

Real Bazel 7.7.1 and 9.0.0 each made eight default builds in a cache that turned over in 47 s, and lost a gateway and an owner during each. All 16 had the right output, and the later ones 30 to 40 hits of 40.

## Other decisions

| Question | Choice | Rejected |
|---|---|---|
| Which keys the rule covers | Any whose parent segment is `cas` or `ac` | `PREFIX/cas/` alone needs a rule for each pull request, and a bucket has 100 |
| An instance without the rule | `FAILED_PRECONDITION`, with the command | Serving it would trust blobs that S3 clients wrote unchecked |
| The port | Its own | Sharing S3's needs a handover from an event loop after ALPN, on the main job's path |
| Reading a message | Through the `ReadMessageHeader` and `Read` of grpc-go's transport stream, which are not in its public API. Every test fails if they change | A generated service buffers 20 MiB before anybody is authenticated. Reserving that for each call would admit 100 calls |
| The stamp (R16) | The time at which the handler starts | [That of the socket](gateway-api.md) protects a client's request ID, and this protocol has none |
| Flow control | Only a call's first entry can be refused | Refusing each entry would never let a call with 10,000 digests finish during an overload |
| The ETag | Half of the SHA-256, with a suffix | MD5 takes about three times as long as SHA-256, which is already a sixth of the gateway's time |
| Calls to owners | One task starts all entries, so 64 share a message | A method of its own would repeat the rules for resends |

bazel-remote also works with Tenure as its S3 backend, under no rule, `create-only` and `content-addressed` (uncompressed, with `--s3.update_timestamps`). Its copy of a blob onto itself was expected to get 403, and did not.

## Where the time goes

The first figures came from a machine whose other 20 cores were overloaded, and whose host took 4 to 9% of the time. These are µs of CPU time for each blob, in the cheapest of the three runs:

| Workload | Gateway | Owners | Storage | Backend | Sum |
|---|---|---|---|---|---|
| Batches of 1 KiB | 11.6 | 9.0 | 3.9 | 4.1 | 29 |
| Batches of real sizes | 138 | 31 | 64 | 19 | 252 |
| Single uploads | 237 | 73 | 88 | 47 | 444 |
| Single reads | 143 | 42 | 41 | 36 | 262 |
| A new digest | 3.0 | 1.7 | 0.1 | 0.2 | 4.9 |
| A stored digest, again | 3.9 | 3.0 | 0.1 | 0.3 | 7.3 |
| A stored digest, for the first time | 15.1 | 31.7 | 0.7 | 12.1 | 60 |

- **Small batches** reached 110,000 to 126,000 blobs/s in six runs while the machine was calm, at 25 to 29 µs, with 3.1 of 4 cores busy. The gateway's profile is flat: the calls to owners take 20%, system calls 18%, starting the puts 14%,
  decoding 12% and SHA-256 4%.
- **Real sizes are copies.** The kernel has 34% of the gateway's time, copies in the process 23%, and SHA-256 16%. A byte is copied from the socket, into a frame, into the message, into its records, and to two sockets. Without the
  middle two the gateway would save an eighth, which needs our own HTTP/2. The disk is the lower limit anyway: one that sustains 450 MiB/s takes 5,700 such blobs a second, twice.
- **The first lookup of a stored blob misses the goal of 25 µs.** Its entry is in a run, so the owner reads a block from the backend, in a task of its own. After 30 ms the batch's reply defers it, and the gateway sends it again alone.
  Batched gets of the backend would be the next step. Caching whole blocks would meet the goal in this benchmark, whose index fits the cache, and gain nothing at a real size.
- **Reads lose to bazel-remote,** which has its index in memory and reads the page cache. Ours ask an owner, which confirms its fence, and then a storage server.

## Each change by itself

| Change | Gain |
|---|---|
| Pooled puts, frames that are not cleared, and one window update for each MiB | The gateway's time, relative to that of the other roles, fell by 4% for small batches (0.74 to 0.77, then 0.72 to 0.73). For real sizes it is within the noise |
| The first waiting call yields, and passes all others to one loop | Two clusters on the same cores at the same time, four pairs: 0.87, 0.94, 0.92 and 0.99 of the CPU time for a single read, and 0.97 to 1.00 for an upload |

Alternating runs could not show the second gain: they differed by a factor of ten. On tmpfs the backend reads a whole chunk for each block, since it cannot ask the page cache without waiting, so lookups must be measured on a disk.
There bazel-remote's syncs are free too: in one disturbed run without compression it took 24,500 blobs/s in batches, against our 9,300.

## First lookups

32 callers with 500 digests each put about 5,000 index reads in flight at each owner. Each needed a new stack, all took over 30 ms, and so the owner deferred them and read their blocks again for the resends.
These are µs for a stored blob's first lookup, in two alternating runs of 4 s on four cores of a busy AMD EPYC virtual machine. The figure depends on the share of entries that are still in memtables, and on the other cores' load:
the first row had 43 µs after uploads of 2 s.

| Build | Gateway | Owners | Backend | All |
|---|---|---|---|---|
| Before | 25, 28 | 51, 56 | 21, 23 | 97, 109 |
| `da7f1c8f`: a read is overdue after four times the median, up to 240 ms. `9cbbd5a4`: its block is pooled | 13, 15 | 41, 40 | 17, 18 | 73, 74 |
| **`1b0036b7`: a queue with 256 readers for each loop,** in place of the median | 9, 7 | 31, 23 | 17, 14 | 57, 45 |

- **Stalled reads must not hold the queue,** so its readers are replaced every 30 ms. With 10 ms, that admitted more reads than a cold disk served, and all were deferred again.
- **One more reader for each overdue read** bounds the delay behind a stalled replica set. Alone it would keep a slow backend overloaded, so it applies only while no overdue read ends.
- **The queue first started a batch's timer later,** which changed the simulator's schedule: the first seed of `TestReleasePausesAShardBriefly` took 105.5 ms against its limit of 105. The mean of 60 seeds was 87 ms, against 88 in 20 before,
  and no other reached the limit. `a182162a` restored the earlier order. That seed can fail after any change of the schedule.
- **The goal of 25 µs is missed:** three later runs took 50 to 67. The backend copies a block of 4 KiB from the page cache and into a socket, and the owner's profile is flat. A backend that searched the block would exceed the contract of four calls.

**Reads.** `c97b2a53` pools a call's data and sends 128 KiB at a time instead of 32. With two clusters on the same cores at once, it and the second row above took 0.74, 0.85 and 0.98 of the CPU time for batched reads,
and 0.97, 0.93 and 0.81 for single ones. Alternating runs with the third row showed no gain beyond their noise. The servers behind the gateway alone spend 140 to 170 µs on a single read, which is about all that bazel-remote needs.

## The cost of the port's limits

Bugs 1350 to 1352 put a `frameMonitor` on the path of every frame.
Its cost, and that of bugs 1356 to 1358, is within the noise.
These are thousands of blobs/s in three alternating runs of 2 s, from `BenchmarkCaches` with the servers on three cores and the client on one, on a busy machine.

| Workload | `c647f681` | `db6b6323` |
|---|---|---|
| Batched uploads | 10.1, 9.0, 10.6 | 9.8, 10.3, 10.4 |
| Batched uploads of 1 KiB | 105, 99, 117 | 107, 105, 103 |
| Single uploads | 7.5, 7.5, 8.4 | 7.1, 8.0, 7.2 |
| Batched reads | 27.9, 30.0, 31.3 | 29.0, 31.2, 29.6 |
| Single reads | 9.1, 10.0, 10.2 | 9.6, 10.7, 10.0 |
| `FindMissingBlobs`, new digests | 560, 608, 573 | 565, 604, 644 |
| The same, stored blobs for the first time | 74, 71, 73 | 71, 85, 74 |
| The same, stored blobs again | 380, 478, 381 | 460, 440, 467 |
