# Memory for slow uploads

## Problem

A gateway reserved memory for a body's declared size (or for a whole 1 MiB chunk) before it read the first byte.
1,100 clients that sent 256 KiB at 16 KiB/s, or 600 that sent 2 MiB at 64 KiB/s, held the whole budget, and every
fast PUT on that gateway got 503.

## Options

None of the rejected options was built. Their numbers are arithmetic.

| Option | Why it was not chosen |
|---|---|
| Larger budgets | 24,576 requests of 1 MiB are 24 GiB. Any smaller budget only moves the threshold. |
| Charge bytes as they arrive, in one budget | This was my first guess. Clients that start together also finish together: 1,100 × 256 KiB is 275 MiB, above the 256 MiB budget, in the last second. It also deadlocks: when all transfers hold a part of the budget and wait for more, none finishes. |
| Append a slow client's partial chunk early | It bounds memory best, but a piece's checksum covers its first 256 KiB, and small bodies would split into several pieces, which costs index space for as long as the object lives. |
| A timer that moves slow transfers to another budget | It needs a list of transfers under a lock, and a stalled transfer still holds its whole allocation. |
| **Two budgets for arriving bytes** | Chosen. |

## Design

`extent/staging.go` reads a body in segments of 32 KiB. The first is uncharged, so a typical 8 KB object does the same
work as before: one buffer and one semaphore, now acquired after the read. Further segments are charged to a budget
that is never waited for. A transfer that has taken more than 250 ms, or finds that budget empty, waits for its whole length
from a second budget. So slow clients queue only behind one another, and nobody waits for a budget of which it holds a part.
The budgets of the write path now hold only bytes that have arrived.

The cost is one more copy of bodies between 32 and 256 KiB, and of the first quarter of each chunk.

On a real cluster with the default budgets, on a busy machine, all 1,100 and all 600 slow uploads of the two cases above succeeded,
and so did the 396 fast PUTs of 8 KiB, 256 KiB and 2 MiB that ran beside them. XML bodies had the same defect, and are now charged as they arrive.

What remains: a client that sends most of a chunk at full speed and then stalls keeps those bytes in the first budget
until the 30 s stall timeout. It takes 256 such clients to fill it. Fast transfers then use the second budget, and are refused only if that is full too.

## Since then

The S3 server receives a body of up to 256 KiB whole, so only large bodies are staged. One `MemoryBytes` is divided among the budgets, and each counts capacity:
a batch used to hold 1 MiB whatever its size, and is now assembled at its own size when it is sent.
