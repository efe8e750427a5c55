# Pacing: batches at low and high load

Replaced by [run-to-completion.md](run-to-completion.md). [batch-pacing.md](batch-pacing.md) has the present pacer.

## Problem

The baseline batched only what had queued behind the previous operation. At 50,000 creates/s it cost 292–297 µs per
create, against about 70 µs for HTTP and hashing. Profiles showed no hot function. The time went to waking threads: a
socket write that wakes its reader costs about 26 µs on these virtual machines, and a fast disk keeps natural batches small.

All figures are server CPU per create on a 32-core AMD EPYC virtual machine, at 50,000/s unless stated. Ranges are three
alternating runs on an otherwise idle machine. A single figure is one exploratory run.

## A timer in proportion to the load

A fixed delay would slow a lone client, and a manifest's writer most of all. `sched.Pacer` spaces batches by the square
of the rate, up to a limit, and not at all below 0.5 ms. The gateway's appends, its event loops, its calls to owners and the
owner's log each have one. The square keeps a few closed-loop clients from being throttled by their own rate.

| Step, on the publish workload | µs |
|---|---|
| Pacing alone, on a busy machine: none; 3 ms; 5 ms | 344; 306; 289 |
| Pacing with [event loops](event-loops.md) | 279 |
| And raw socket calls, inline writes, paced calls, and reads that share a batch's fence get (not separated) | 241 |
| And two processors for each server other than the gateways | 220 |

An inline write, by the goroutine that made the call, took a lone client from 2.18 to 1.98 ms. Pacing has a price: the
median at 50,000/s rose from 8–11 ms to 12 ms.

Each alternative alone, with 6 KiB bodies. The first run of the first row coincided with heavy load on the host.

| Variant | µs | p99, ms | Decision |
|---|---|---|---|
| 3 ms intervals | 204, 167, 170 | 163, 24, 35 | kept |
| Log batches 4 ms apart | 183, 162, 168 | 45, 29, 37 | 2 µs less at the backend, for a higher p99 |
| Appends 4 ms apart | 183, 165, 169 | 41, 24, 40 | 1.5 µs less at storage |
| Calls to owners not paced | 191, 178, 176 | 40, 37, 29 | 2 µs more at the owner, and 4–8 at the gateway |
| The backend paces its syncs too (`f2fef98`) | 178, 170, 176 | 32, 28, 42 | 1.5 µs less at the backend, for 1 ms more |

Across a network the round trip makes the batches. On 62 machines at 51,000 writes/s, two log puts in flight instead of
four lowered the cost from 583 to 550 µs at the same p99 (one run each).

## Go's monitor thread

A fifth of a storage server's CPU time was `sysmon`. It polls every 20 µs while any goroutine is in a blocking system call, and
backs off only after a millisecond, which a paced server never reaches. Raw disk calls would hide them from it, but a slow disk would
then stop garbage collection, and with it the process. Instead, storage and backend servers ran with a timer slack of 1 ms,
until [io_uring](disk-io.md) removed the blocking calls.

| | Without | With |
|---|---|---|
| All roles | 202–216 | 179–186 |
| Storage | 28–30 | 19–21 |
| Backend | 30–32 | 22–23 |
| A lone client's median, ms | 2.0–2.5 | 1.9–2.3 |

A blocked call now keeps its processor for longer, so `tenure up` gives these servers four processors instead of two. That costs
about 4 µs. The p99 was 23, 22 and 40 ms against 23, 39 and 51, which is weak evidence.

## The tail

The p99 stayed near 30 ms. The first guess was that flushes occupied both of an owner's processors. Four processors changed
nothing (35 and 37 ms against 35), and cost 6 µs. Timing each stage showed that body uploads slowed at the same moments as
commits, and uploads never touch an owner. The shared resource was the disk: each owner flushed all its shards in 250 ms, and then
merged them all at 64 MiB/s, on three replicas.

Flushes are now spread over a quarter of their period. A merge runs at 8 MiB/s while its shard has few runs, and at up to 128 MiB/s as they
accumulate. At 35,000 creates/s of 4 KiB, the p99 fell from 30.5, 20.6 and 20.7 ms to 18.6, 18.7 and 19.3 ms. The merges share one throttle,
so slow ones also delay an urgent one until their own shards fall behind. That was not measured.

That left a p99 of 36–49 ms at 50,000/s with 10 million objects, which was blamed on pacing. [tail-latency.md](tail-latency.md) has the real causes.

## What did not help

- **Huge pages.** The flat profile suggested TLB misses. `MADV_HUGEPAGE` on the heap gave 209 and 199 µs against 206 and 207.
- **Longer runs** seemed to reveal a collapse after about ten seconds, with a p99 of seconds. That is the virtual disk, which absorbs the
  first gigabytes much faster than the rest. `scripts/bench disk` now measures both rates.
