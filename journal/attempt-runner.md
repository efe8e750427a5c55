# One attempt runner for appends and reads

**Problem.** `checkUpload` had a cyclomatic complexity of 38, and repeated an append for five reasons. Reads had their own calls, permit waits and hedges. An upload's `queuedAt` was both an instant and an accumulator,
and only its first two attempts could extend its timeout. Nobody could add a replica or aim at [bug 45](bugs/bug-45-uploads-collapse.md) or [bug 395](bugs/bug-395-uploads-stay-on-slow-links.md) there.

**Design.** A `transfer` has one `progressDeadline` and makes attempts, each of one or more calls. `retryPolicy.decideRetry` is a pure function of those calls.
Appends and reads keep separate drivers. One monitor polls all appends, which costs less than a timer for each. A read is driven by the task that waits for it, since a mutex for all reads would be shared by every event loop.
The transport still ends a single call that makes no progress, so that its memory is freed.

## What failed

Simulated, with one upload of 4 MiB through each of 40 gateways to three servers. Each cell has the uploads that timed out; the others were stored or refused.

| Deadline | Serial writes of 700 ms | Of 1.5 s | Parallel writes of 3 s |
|---|---|---|---|
| Before | 3 to 8 | 26 to 27 | 0 |
| An attempt progresses as its slowest call does, and a call is lost after four times the current mean | 15 to 22 | | |
| Any call's progress counts, a call is lost after 5 s, and all progress adds at most a minute | 0 | 19 to 21 | 25 to 27 |
| **That, with no limit on the wait in a queue** | 0 | 6 to 9 | 0 |

The first form looked the most principled. But a call that waits for a disk shows no progress, so it hid the reports of the other server's queue. And a mean that rises with the wait put the repeat, which asks for permits, at the deadline.
The second form assumed that no queue lasts a minute. Attempts that start after a minute now extend nothing instead, which ends a series of failures and no single queue.

Over 16 seeds of the tests of transfers, 11 runs failed before and 3 after, measured before the link probes. Those tests pin seed 1, and none of their limits changed.

`TestGatewaysWhoseChunksAllTimeOutBackOff` still failed in 6 of 32 seeds, as it had in 4 of 16 before. Gateways that had been idle for 3 s sent chunks without permits, and starved the waiters until those were refused.
A gateway now also asks for permits once a transfer has taken 1 s at a server that reports waiters. None of the 32 seeds failed then.

## Cost

`BenchmarkClientOverhead` measures the client without a network. Medians of six alternating runs on one core of a busy machine:

| Bodies of 1,000 bytes | `684e2d1` | After |
|---|---|---|
| Append to two replicas | 3.95 µs (3.89 to 4.25), 15 allocations | 4.10 µs (3.93 to 4.40), 11 allocations |
| Append to three replicas | | 4.88 µs (4.50 to 5.33), 14 allocations |
| Read | 3.84 µs (3.71 to 4.14), 5 allocations | 4.16 µs (3.84 to 4.55), 4 allocations |

Each append is a whole batch. The ranges overlap, and the read also includes the later accounting of read-ahead memory by access key.

The first form of that benchmark showed appends 15% slower. It started a goroutine for each batch, whose stack had to grow once more for the deeper calls. Event loops reuse their stacks, and now the benchmark does too.

[Bug 365](bugs/bug-365-flood-of-the-only-shard.md) is not touched: its two pinned seeds wait at an overloaded owner, for clients that give up after 300 ms.
