# Run to completion in every role

This replaces the design in [event-loops.md](event-loops.md), which had loops only for a gateway's clients, and all of [pacing.md](pacing.md).
Its loop scaler was later replaced by [core placement](core-placement.md), and its coroutine for each connection by [one for each request](idle-connections.md).

## Problem

`a7bf9d5` was tuned on 24 cores and reported writes per busy core. Given four cores, it met a p99 of 25 ms only up to 6,000 writes/s. A stripped-down program
with the same topology, hashes and syncs (the "floor": one thread for each process, raw system calls, no timer, no index) took 36,000/s. A write cost about 6 context
switches, because each connection had a reader and a writer goroutine and each disk call a thread. Four pacers hid that cost by adding delay.

Unless a table says otherwise, its figures are single exploratory runs of 2 to 4 s, on a nearly empty store, with the servers on four cores of an otherwise idle 32-core
AMD EPYC virtual machine. The same build varied by about 10% in CPU time between runs, and more in its p99. "Small machine" is an 8-core virtual machine on which a
wake-up costs about twice as much. [docs/performance.md](../docs/performance.md) has the repeated runs of the result.

## The model

| Option | Why not, or why |
|---|---|
| Goroutines with `GOMAXPROCS=1` | Hand-offs are cheap, but nothing tells a batch that the input is drained, and a merge holds the only processor for 10 ms. Not built; on `a7bf9d5` it raised the rate to about 10,000/s |
| Callbacks | Every retry loop becomes a state machine. Not built |
| Every `Runtime.Go` becomes a coroutine | It equals the simulator's model, but each merge, listing and map encoding would have to yield by hand, and one omission stops the lease. Not built |
| Coroutines for the request path, goroutines for the rest | Chosen. `GoOnLoop` is the only new primitive, and code that is unaware of loops stays correct |

Details that mattered:

- **No locked thread.** Go preempts any goroutine that has run for 10 ms. On a locked thread that is two hand-offs. A task is therefore recognized by its goroutine's ID, not by `gettid`.
- **A raw `epoll_pwait`.** An announced system call lets Go's monitor take the processor, after which it polls every 20 µs. A loop keeps its processor while events are less than 10 ms apart, and then parks.
- **Parking through a second epoll set.** With the loop's own set in Go's poller, each event would wake another thread too.
- **Loops are added by the time of the clients' tasks,** not by utilization, since natural batching keeps a loop busy at almost any load.

## Each step

Closed loop of 256 clients. CPU time in µs per write.

| Step | Machine | Writes/s | Gateway | Owner | Storage | Backend |
|---|---|---|---|---|---|---|
| Floor | small | 24,318 | 57 | 11 | 19 | 16 |
| Loops in every role, no pacers | small | 8,410–9,013 | 139 | 69 | 67 | 80–111 |
| One append and one commit at a time | small | 10,263–11,349 | 125–131 | 49–55 | 49–53 | 57–73 |
| `SCHED_BATCH`, on top of the previous row | small | 12,719 | 118 | 42 | 40 | 49 |
| Own HTTP framing with pooled buffers, without `SCHED_BATCH` | small | 17,191 | 83 | 31 | 29 | 36 |

Open loop, after the storage server moved to its loop ([disk-io.md](disk-io.md)), and before the backend did:

| Variant | p50 / p99 at 18,000/s, ms | Completed of 24,000/s, and the p99 |
|---|---|---|
| Two appends and two puts in flight | collapsed: 983 / 1,286 | 19,368; 987 ms |
| One of each | 17 / 44 | 22,089; 729 ms |
| And a timer that holds each append for 2.5 ms | 13 / 28 | 23,079; 524 ms |
| And a second loop for each gateway, without the timer | 20 / 56 | all; 101 ms |
| `SCHED_BATCH` instead of either | 9 / 19 | all; 43 ms |

So the pacers went. What a timer gave, the scheduling policy gives without a delay on an idle core: a server that is woken no longer preempts the gateway for a batch of three.
Giving that policy to all but the gateways was no better (p99 26 ms at 20,000/s, against 21).

## Wrong guesses

- **Loops alone would do.** They made a lone client slower (4.1 ms against 1.9) until the disk calls moved too. The loop kept its processor, so a disk goroutine had to be stolen by another thread, and Go sleeps
  for "3 µs" before it steals: with the old timer slack, that was 1 ms, twice for each create.
- **The gateway's profile was flat, so nothing was left.** It was flat because everything missed the cache. Each connection had its own 32 KiB buffers and parser state, cold on each request. `fasthttp` was 12% of
  the profile, and replacing it with pooled buffers ([http-server.md](http-server.md)) saved 33%.
- **Huge pages** for the heap changed nothing at 256 clients (122 µs against 125), as in the previous attempt.
- **Overlap batches by size.** A log batch that waited for the previous commit unless it had 16 KiB lengthened the pause of a release in the simulator beyond its limit. The rule is now the age of the previous batch, 4 ms,
  so a slow network gets its pipeline back, and a checkpoint never waits.
- **Overload is graceful.** An open loop opens a connection for each waiting request. The loop then read thousands of clients before any reply, and a write cost the gateway 194 µs instead of 79, so a short
  backlog never ended. A turn now admits clients for 2 ms, and accepts on the loop. Limits of 0.7, 1.5 and 3 ms were not distinguishable.
- **The first seconds of a process** are page faults (a fifth of the gateway's profile), since the heap grows to its floor before the first collection.

## Stalls that a review found

Beside 20,000 patches/s, creates had a p99 of 400 ms in some short runs, and the same cluster was fine afterwards. The hot document was the wrong suspect: its
clients only need more connections. Linux doubles a process's descriptor table on demand, and in a process with several threads each doubling waits for an RCU grace period.
That took 16–40 ms for each of the sizes from 256 to 8,192, inside `accept4` on the loop, and again inside `socket` in the load generator. Each stall makes an open loop open more connections.

Both now grow the table once at start. On a shared, busy machine, three alternating runs gave:

| | Before | After |
|---|---|---|
| Waits above 20 ms of one client, while another opens 4,500 connections | 5, 5, 5 | 0, 1, 0 |
| p99 of 10,000 creates/s in a cluster's first run beside 20,000 patches/s | 59, 65, 128 ms | 71, 35, 11 ms |

The first row shows the stalls. The second is too noisy to show that they were the only cause. Patches and creates still share the gateways' processors and the owner's log.

Two other things ran on the loop. A log record was written directly to standard error, so a full pipe stopped a gateway for good; records now pass through a bounded queue.
Decoding a CompleteMultipartUpload of 10,000 parts took 104 ms, and now runs in a goroutine.

## What remains

At 24,000 writes/s a gateway spends 18% in MD5, 10% in SHA-256, and 31% in socket calls, which the floor pays too. The rest is spread thinly. Hashing several bodies at once with SIMD could save about a tenth, but the one Go
library for it hands each body to a goroutine. A request still allocates about 1 KiB in the gateway and in the owner, which is 2% and 8–11% of their samples.

## Tried afterwards, and not kept

- **Pinning.** With each gateway on a core of its own and the rest on the other two, the p99 at 20,000/s was 17 and 17 ms against 27 and 22, and at 24,000/s 79 and 22 ms against 125 and 31. Confining only the other
  roles gave 25 and 25, and 134 and 18. So part of the tail is a gateway that waits for a core. Pinning would cap reads at one core for each gateway, and helps only `tenure up`.
- **A faster scaler** (25 ms windows, a loop added at 0.75), for the tail of reads. At 50,000 reads/s the p99 was 18, 232 and 14 ms against 72, 28 and 12. With it, `widecolumn` had 64, 30 and 21 ms at 20,000 writes/s.
- **Adding loops earlier when cores are spare,** for the loss on 24 cores. It completed 44,013–53,611 writes/s beside 44,092–59,048 for `a7bf9d5`, on a busy host, and cost more CPU. The cause of that loss is not isolated.
