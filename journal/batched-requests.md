# Small requests advance with their batches

## Problem

A gateway took half of a write's CPU time, and on four cores its two cores limit the rate. [Local changes](small-requests.md) had gained nothing. Each request had a task whose stack went cold twice,
two timers, and a call of its own to the owner. A profile of `publish`, and what seemed reachable:

| Part of the gateway's time | Before | Budget | Why not less |
|---|---|---|---|
| Kernel: one receive, one send, two copies of the body sent on | 37% | 33% | The floor pays it too |
| SHA-256 and MD5 | 12% with AVX-512, about 30% without | 10% | Vector lanes are limited by the longest body |
| Copies of the body | 5% | 4% | |
| Call to the owner | 10% | 3% | Encoding and decoding |
| Tasks, timers and signals | 8% | 2% | |
| Parsing, signature, admission and response | the rest | 15% | |

## Decision

**A request borrows a task for each stage, and keeps it only if the stage must wait.** Reading, parsing, authentication and admission run as before. The request then joins a batch, and its connection is suspended without a task.
Consecutive stages of different requests therefore use one stack, which stays in the cache. Each append has one task for each event loop, and so have the calls to the owners of each turn. These pass results to a `sched.Receiver`, which the pooled request implements.

| Option | Why not |
|---|---|
| A non-blocking parser and authenticator beside the blocking ones | Each wait (a partial body, TLS, a missing map, a full gate) needs a second implementation, or a way to start again in a task. Borrowing a task costs about 1 µs for both stages |
| One task for each turn's requests, which blocks through all steps | A turn has one to three requests below saturation, so the batches would be smaller than the appends |
| Holding lookups until the previous batch is answered | The transport already holds its writes so. Two holds add a round trip |
| Giving each request of a late batch a task after 64 ms | An overload would then raise the cost of each request. They get one only if the owner is silent, the shard has moved, or 5 s have passed |

There is one path. The blocking `PutObject` and `LookUpObject`, which the simulation calls, start the same operation and wait for its result. Whatever a batch does not answer continues in a task with that attempt as its first,
so the rules for resends, late replies and held requests are written once.

## Each change by itself

Most figures use [paired gateways](small-requests.md#paired-gateways) with 512 clients, on a busy Ice Lake machine. They are ratios of the gateway's CPU time for a request.

| Change | `publish` | Zipf lookups |
|---|---|---|
| `58cf825f`: no task for each request, and one call to each owner | 0.82, 0.84 | 0.82, 0.80 |
| A request's state in one block | 0.91 | 0.95 |
| Prefetching a batch's requests, and the next pooled one | 0.98 | 0.97 |
| SHA-256 of a batch's bodies together | 0.98, 0.98, 0.97 | |
| A cached body takes no permit, a version is one allocation, and a head and its content are one write | | 0.95, 0.95 |
| Product | 0.72 | 0.71 |

The whole cluster gains less, since the servers share its four cores. With 42,000 lookups/s offered on that machine, for 2 s on tmpfs, `7f9a478` completed 33,500 and 40,500, with p99s of 811 and 301 ms.
`2153eb55` completed all, with 91 and 87 ms, and its gateways took 49 and 50 µs for each against 66 and 61. The goal of twice the lookups is missed: 36% of a read is system calls, which batches do not share.

## What the profile showed on the way

- **The flat part was cache misses, at 0.2 to 0.4 µs each.** Single loads, such as the first field of a resumed request, had 0.5 to 1% of all samples. A request's state was nine objects of about 9 KB together, of which it touched a part of each.
  It is now one block: fields are a short list and not an array of 51, the canonical request is built on the stack, and hash states exist only for a body that is streamed.
- **Prefetching had gained 2% before and was dropped.** It gains little more now, but needs no knowledge of Go's stacks, and a batch can load one level of all its requests at a time.
- **The benchmark machine has no AVX-512,** so its MD5 had been serial all along. See [body hashing](body-hashing.md).

## What gained nothing

At 16,000 writes/s and with 512 clients, one paired run each, on tmpfs and a busy machine. The mean latency moved by 1 to 10%, which the noise covers, and the CPU time by at most 4%.

- Writing to an owner without waiting for the reply to the previous write.
- Overlapping efficient appends after 1.5 ms instead of 4.
- Reading new requests for 0.5 ms of a turn instead of 2.

## Not done

- **Reading a body straight into its append.** Records have a trailer after each 4,088 bytes, so the hashes would need a copy or a gather. Removing only the first copy moves its cache misses into the kernel's copy.
- **No allocation at all.** A put still allocates its key and its request ID, and a read its key, its version and a reader. All of `mallocgc` is 1.3% of a write and 2.4% of a read.
- **A cheaper refusal** ([bug 53](bugs/bug-53-bursts.md)). Goodput *g* at three times the capacity, with every request answered, needs *g* + *r*(3 − *g*) ≤ 1, where *r* is a refusal's cost in requests. 0.8 needs *r* ≤ 0.09.
  The receive and the send alone are 0.19 of a write, so refusing before the signature would not reach it, and would lose the shares of access keys.

## Tests that assumed one message for each request

The simulator charged a limited owner for each message, so a batch cost it as much as one request. The gates then admitted two to three times the load, and after a cut link the held requests, which are resent alone, kept the owner
busy until it lost its lease: `TestLightClientsAreServedBehindACutLinkDuringAnOverload` failed in three of eight seeds. It now charges for each request, as the tests assume, and all eight pass.
A real owner also pays more for a request that comes alone, by a much smaller factor. Resending in batches would remove that, and was not built.

Two other tests depended on the simulator's schedule.
In one, a busy client lost its [affinity to a volume](extent-batching.md) whenever a batch had a single body; it now keeps it, and uses 92 to 102 volumes in 60 s instead of 153 to 185.
