# The owner's cost for each request and for each commit

## Problem

At 14,000 writes/s and 3 million objects, `767d2957` spent 54 µs in owners and 34 in the backend for each write. In its profile, decoding and deciding took 19 µs of those 88.
Nearly all the rest was paid for each commit, which held 18 writes: ten socket writes by the owner, eight by the other servers, six syncs, and a wake-up for each.
That is about 1.1 ms, or as much as 100 decisions.

**The limit.** A create must decode 250 bytes, miss the cache about 25 times in memtables and filters, and be written about five times by flushes and merges.
That is about 8 µs on this machine. With three owners and 8 ms between commits, the commits add 10 µs at 40,000 writes/s. So about 20 µs is possible, and only at a high rate.

Local figures are from four pinned cores of a busy Intel machine, with the data on tmpfs. The others are from an idle 32-core AMD EPYC virtual machine with one disk, whose cores are about 1.6 times as fast.

## One message for many requests

`02b14fa2` adds `ExecuteBatch`. Its requests are decoded into reused storage, and take the same `inboundCall` as a single one, so no decision is written twice.
Together with the gateway's use of it, the owner's time from the frame to the decision fell from about 23 to 17 µs locally.

One reply means that the slowest request delays the others. Three answers were considered:

| Option | Verdict |
|---|---|
| Several replies to one call | The transport, its timeouts and the relay assume one |
| Defer every request that needs a backend read | Each uncached lookup would cost a second round trip |
| **Defer after 30 ms, and at once for a map or a handoff** | Chosen. A batch in which nothing blocks has no timer and no task |

A deferred write may still be decided. Its resend has the same request ID, as any other has.

## Fewer commits

The [pacer](batch-pacing.md) stopped delaying a log batch at 16 decisions, and so did nothing above 2,000 writes/s for each owner. Variants were switches of one binary, with 1 KiB bodies and an empty store.
Each cell has three runs of 2 s at 30,000 writes/s. The host stalled during the first run of the first two rows.

| Variant | Owner + storage + backend, µs | p99, ms |
|---|---|---|
| Pacing ends at 16 decisions | (51), 57, 56 | (157), 18, 21 |
| At 256. **Chosen,** with 128 | (45), 46, 56 | (113), 24, 16 |
| The same, and puts overlap only after 10 ms | 52, 52, 50 | 24, 17, 19 |
| Always 4 ms apart | 47, 48, 46 | 31, 20, 17 |
| Always 6 ms apart | 44, 42, 43 | 20, 18, 18 |
| All owners start on multiples of 4 ms | 49, 48, 46 | 26, 22, 17 |
| Two puts and two copies instead of three | 55, 54, 56 | 22, 21, 17 |

- A fixed interval saves the most, but it slows a few clients in a closed loop, which is why [two earlier timers](batch-pacing.md) were removed. With the queueing delay as the signal,
  32 clients got 5,529, 6,338 and 5,567 creates/s against 6,373, 5,415 and 5,939, and 256 clients 24,873, 27,919 and 23,186 against 28,684, 27,635 and 25,621.
- Common start times were meant to let the owners share the backend's syncs. They gained nothing over a plain interval.
- With two puts, anti-entropy sends each batch to the third replica anyway. At 48,000 writes/s the backend then took 12 µs instead of 7 or 8.
- At 48,000 writes/s, owners took 11 to 14 µs and the backend 5 to 8 in most other runs, and the gateways' two cores were the limit.
- 2 ms between the fence gets of lookups saved 5 µs of the owner's 35 and 4 of the backend's 26 at 25,000 lookups/s locally, and doubled the median. At 60,000/s it saved nothing. It was dropped.

## Prefetching the index gained nothing

Probes of memtables and filters were 8.8% of the owners' and the backend's time. `66a67039` prefetched them for 32 requests at a time. The lookups fell to 2.2%, and the prefetch took 6.1%,
half of it in the instruction itself. So the page walks are the likely limit, and not the latency of the misses. `bc82d753` removed it. Huge pages for the filters alone were not tried.

## Reading one block instead of its chunk

A backend server read and hashed a whole chunk of 64 KiB for each block of 4 KiB. Returning the block unverified, for the owner to check, would accept a valid block that a lost write had left in a reused segment.
So `45efa407` keeps a checksum of each page in memory from the first read on, about 100 bytes for a chunk. `BenchmarkReadBlock` takes 4.6 to 5.0 µs for a block, and 24 to 25 for its chunk.

## Results

These are three runs each at `dde51c65`, on four cores of the idle machine. They include the gateway's changes of the same period.

| Load | Figure | Runs |
|---|---|---|
| 24,000 writes/s of 1 KiB on tmpfs, empty store | Owner + backend, µs | 42, 40, 38 |
| The same with 10 million objects | | 40, 41, 40 |
| One key, one serial writer | Replaces/s | 638, 644, 604 |
| The floor's serial creates, in the same runs | Creates/s | 1,002, 944, 908 |
| A cache of 1 GiB at 16,000 writes/s and 4,000 lookups/s, for 10 s on the disk | p99, ms | 24, 255, 66 |

The serial writer has 0.64 to 0.68 of the floor, against a goal of 0.8. Its time is spread evenly over the four roles, and its commit has three syncs that the floor lacks.
The disk slows down after about 6 GiB, which the cache's runs exceed. They were not traced.

At a moderate rate little has changed, since the commits fill whatever time is free. At 14,000 writes/s, two local pairs gave 66 and 65 µs for `767d2957`, and 63 and 60 afterwards.
