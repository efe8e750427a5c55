# Owners that use their cores

## Problem

Behind 40 gateways almost nothing is batched between a gateway and an owner, so an owner pays for each message, and it did so on one thread. With four cores
`6a2e6f6` kept 1.1 busy. The target was 3 times its rate on four cores, and no less on one.

`BenchmarkOwner` has 40 connections that each send one request in a socket write. A fifth are lookups in an index of 500,000 objects and more, with a cache of 8 MiB.
A fixed depth of 16 was the first wrong guess: it left 1.5 cores idle, because 640 requests in flight cannot cover a commit at 200,000/s. So it sweeps the depth,
and the figure is the best rate with a p99 of at most 25 ms.

## Two designs

**Several loops, one log** (`a997a5d`). Connections are spread over the loops. Any loop decides any shard under its mutex, and appends to the one log. The shards and the log
already had mutexes, so this is only wiring.

**One incarnation for each loop.** It was measured as four metadata servers on one core each, with `-owner-cpus 0:1:2:3`. They share nothing, not even a garbage collector, and each has its own cache, so that is
an upper bound for one process. The variant inside one process was not built.

Three alternating runs on a 32-core virtual machine that ran nothing else, 2 s for each depth. The machine became faster from run to run, so compare within a column.

| Thousands of requests/s | Run 1 | Run 2 | Run 3 | Busy cores | Against `6a2e6f6` |
|---|---|---|---|---|---|
| Four cores: `6a2e6f6` | 63 | 75 | 103 | 1.1 | |
| Three loops, one log: **chosen** | 157 | 171 | 228 | 2.8–2.9 | 2.2–2.5 |
| The same, with turns of 0.5 ms, and puts that overlap after 1 ms | 170 | 180 | 214 | 3.0 | 2.1–2.7 |
| Four loops on six processors, one log | 183 | 184 | 237 | 3.2–3.3 | 2.3–2.9 |
| Four incarnations | (199) | 194 | 256 | 3.8–3.9 | 2.5–2.6 |
| One core: `6a2e6f6` | 56 | 84 | 98 | 1.0 | |
| One core: one loop | 82 | 99 | 90 | 1.0 | 0.9–1.5 |

The figure in parentheses had a p99 of 30 ms; no depth of that run met the limit.

**No variant reaches 3 times.** The old server already ran its background work beside the loop, so 3 times needs over 3.3 busy cores at an unchanged cost for each request.
Three loops leave most of the fourth core idle. And a request costs 13–18 µs with several busy cores, against 10–13 on one. That holds for the four incarnations
too (15–22 µs), so locks are not the cause, and they take under 4% of the profile. Smaller batches in each read and write, and virtual cores that share a physical one, are the candidates. Neither was checked.

Four incarnations are 12–13% faster, for four times the logs, leases, members and connections, and over twice the memory. That multiplies the messages which limit the
separate machines, so one log was chosen. A fourth loop gains 4–16%, but needs more processors than cores, which conflicts with nodes that divide a machine. Shorter turns gained nothing
in the third run, and more puts cost the backend syncs. Neither was kept. The limit of seven loops is a guess: more than four were not measured.

The fourth loop was [added later](#a-loop-for-each-core). A process with two processors has one loop, so `tenure up` on four cores is unchanged.

## A loop for each core

Profiles of one loop and of two, on two pinned cores of a shared machine, have the same shape. Waits for locks take 0.1 µs of a request's 21, and the shared log adds 0.15 µs.
Everything else slows alike when the host is busy, socket calls included. So sharing is not the cause of the miss. These are:

- **The core without a loop.** Flushes, merges and collection take under a tenth of an owner's time. `fc1bf36` gives an owner with cores of its own one more processor, and so a loop for each.
  With two cores, the best rate within 25 ms rose from 76,000, 68,000 and 55,000 to 104,000, 79,000 and 94,000, in alternating runs. Four cores could not be measured again; the table above has 2.3–2.9 times for four loops.
- **A closed loop** leaves each loop idle for a tenth of the time, while its requests wait for a commit.
- **The benchmark's client** sends about 60,000 requests/s from each of its loops, and has one for two cores. With too few, the owner's batches shrink, and a request costs 30 µs instead of 20.

A pause of 4 ms between log batches, and one of 1 ms between polls, gave 73,000–105,000 beside 80,000–100,000 without (one run each). Huge pages [lengthened the tail](tail-latency.md#tried-and-not-kept).

## CPU for each write on a full store

Profiles of `tenure up` on four cores with 10 million objects, at 15,000 writes/s of 2 KiB, on a shared machine with the data in memory. One run each.

| Change | Before | After |
|---|---|---|
| The filters of all runs are found first and then probed, so that the cache misses overlap; and outcomes have a small segment of their own (not separated) | 19% of the owner's time | 10% |
| A memtable is sorted by 7-byte words of its keys (`BenchmarkMemtableSort`) | 780 ns for each record | 340 |
| A listing extends the order by a search from the previous position; with the word sort | 1,500 ns | 900 |
| Blocks are written into their chunk, log batches reuse their buffers, and a staged version and outcome are not allocated | not measured alone | |

The owners' CPU fell from 62 to 52 µs for each operation between two of these runs, which is within the machine's noise. A third run had a p99 of 6.8 s with short turns on the
owner and a commit latency of 88 ms. It did not recur, and its cause is unknown.

A first version probed each run inside the loop that finds its segment. The large runs' misses then no longer overlapped, which the profile of a full store showed and that of
the benchmark did not.

What remains is the kernel: a third of the time is system calls. A batch of 11 requests costs eight socket writes, for three puts, two fence gets, the replies and the reads' own gets.
Sending a fence get with the next put would merge two of them, but would start batches sooner and so add syncs. It was not built.

## Four loops on four cores, on an idle machine

`7a93b48` ran alternately with `7a4c9e0`, which has three loops, with `-objects 500000 -duration 2s`. The best rates within a p99 of 25 ms were 218,000, 231,000 and 229,000 requests/s against
211,000, 233,000 and 218,000. So the fourth loop gained nothing here, although a second one had on two cores. The owner used 3.2 to 3.4 cores against 2.8, and deeper loops only added latency.
Something other than its cores limits it near 230,000/s, and that is not identified.
