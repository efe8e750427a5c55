# Pipelined replaces of one key

## Problem

Release manifests need 5,000 replaces/s, and one key took about 260 from one writer: each replace waits for its body's sync, the log's sync and a fence get.
[Overlapping those](hot-manifests.md) gained a third. But an ETag is the body's MD5, so a writer knows the next `If-Match` without the response. Pipelining such a chain gained
nothing, because a gateway served a connection's requests in series.

## Ordering at the owner

The answers must be those of serial execution. A write that overtakes its predecessor gets a 412, which is recorded (R15), so a retry cannot repair it. Only the last option was built; `spec/pipeline.pml` has a counterexample for the third.

| Option | Verdict |
|---|---|
| Store concurrently, and commit after the previous answer | Safe, but one commit for each write remains |
| Send in order, and rely on TCP | A full queue, a failed read, a rejected volume or a handoff refuses one write and lets the next pass |
| The write names its predecessor's request ID, and the owner looks for that outcome | Wrong: if the predecessor is a retry, it has its outcome already, and the write overtakes everything before that |
| The gateway sends each run of ready writes as one request | Safe, but a second path through the owner, and a write waits for two commits |
| **The shard counts each pipeline's decided writes, in memory** | No stored state and no new path. A lost count only makes the gateway wait |

The simulation found one violation, in seed 19: a body above 1 MiB reads its key while it uploads, and recorded a 412 from a read that preceded the earlier writes.
HTTP pipelines no such body, but the rule belongs to every front end, so a pipelined write now omits that read.

Three things that help a single replace hurt a chain:

- The gateway took the `If-Match` of each refused write for stale. After a broken chain those ETags never existed, and the client sends them again. Only a success now marks one.
- Each body of a hot key went to the owner too. One with a successor does not. Neither change was measured by itself.
- Each replaced body entered the read cache. The gateways' memory grew by 110 to 215 MiB in each run of 5 s, so a pipeline would have flushed the cache in seconds. Without bodies that have a successor, it grew by 13 to 42 MiB.

## The connection

The first plan was that each request's task writes its own response. But `crypto/tls` holds a mutex during a blocked write, and a read that must send an alert takes it, which would stop
the whole loop for a client that does not read. So the connection's task does all I/O, and wakes for a finished request whenever it waits for input, even within a head or a body.
That also writes a batch of responses in one call.

A connection counts as pipelining once input is waiting at the end of a replace. That check is the read that followed the response anyway. `BenchmarkSmallRequests` has 4 allocations for a PUT and for a GET, before and after.

## Measurements

`ce2459d9` is before, and `80c8f9d2` after. `tenure up` ran on four cores with an empty store, and `tenure bench --workload manifests --keys 1` on others, for 3 to 4 s each.
These are three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine. [The figures of `220fb29e`](figures-of-220fb29e.md#one-key) have those with 128 KiB and the open loop.

| 8 KiB | Before | After |
|---|---|---|
| Replaces/s, one serial writer | 447, 384, 429 | 415, 367, 438 |
| Replaces/s, one writer with 128 in flight | 429, 394, 440 | 6,288, 10,303, 10,682 |
| Replaces/s, 16 serial writers | 225, 196, 215 | 211, 207, 223 |
| Replaces/s, 16 pipelining writers | | 8,234, 10,658, 8,712, with a p99 of about 4 s |
| Gateway CPU for a create at 8,000/s, µs | 92, 102, 96 | 97, 98, 93 |
| CPU of all servers for a lookup at 20,000/s, µs | 147, 152, 150 | 148, 147, 147 |
| `BenchmarkSmallRequests`, PUT of 1 KiB, µs | 27, 25, 29 | 33, 26, 29 |
| `BenchmarkSmallRequests`, GET, µs | 17, 18, 20 | 24, 18, 20 |

So these runs resolve no cost for a connection that does not pipeline; `BenchmarkSmallRequests` was slower in its first pair, and equal in the other two.

Four earlier rounds ran on a shared machine. Other work oversubscribed it and its disk, at a load average of about 200, 320, 270 and 75 in the four rounds. No request failed, and no answer was wrong.

| Replaces/s | Before | After |
|---|---|---|
| 8 KiB, one serial writer | 85, 48, 35, 261 | 99, 38, 47, 314 |
| 8 KiB, one writer with 128 in flight | 88, 45, 38, 372 | 5,700, 2,579, 2,961, 9,218 |
| The same, offered 5,000/s | | 3,565, 2,330, 1,673, 4,964 (the last with a p99 of 17 ms) |
| 8 KiB, 16 serial writers | 66, 40, 29, 151 | 64, 26, 31, 218 |
| 8 KiB, 16 pipelining writers | | 3,139, 1,960, 1,666, 9,424 |
| 128 KiB, one serial writer | | 74, 28, 41, 176 |
| 128 KiB, one pipelining writer | | 337, 601, 1,324, 1,538 |
| 128 KiB, 16 serial writers | | 36, 20, 39, 129 |
| 128 KiB, 16 pipelining writers | | 952, 353, 873, 1,240 |

The rate of 16 pipelining writers is that of whichever has won: the others read a version that is stale at once, and mostly wait until the run ends. Patches remain the answer for many writers.

## Left

- While a bucket's name has a deleted predecessor, each write with a request ID asks for its outcome there after its turn has come, so a chain advances by one round trip for each write.
- Bodies above 256 KiB run in series. At 128 KiB, two copies of 1,500 bodies a second are already 375 MiB/s.
- Creates of different keys could overlap their bodies in the same way, but their commits would have to stay in series.
