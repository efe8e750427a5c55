# The transport between nodes

## Problem

Each request makes one call to an owner, with about 200 bytes. At 200 µs for a whole create, that call must cost a few.

## Options

Commit `29a28fc` has a unary gRPC transport behind the same interface, and `0c4d415` removes it. The alternative is a short frame header on TCP, with
MessagePack messages, and one system call for all frames that are queued. `BenchmarkCall` gives the CPU of both ends for each call in µs, in three runs
on an idle 32-core AMD EPYC virtual machine, with `GOMAXPROCS=4`.

| Attachment | Callers | gRPC 1.86 | Frames | Frames with TLS |
|---|---|---|---|---|
| none | 1 | 197–338 | 29–41 | 43–74 |
| none | 16 | 103–118 | 10–12 | 12–13 |
| none | 256 | 79–100 | 4.2–4.9 | 5.1–5.7 |
| 8 KiB | 64 | 82–109 | 8–10 | 16–22 |
| 1 MiB | 4 | 1,490–1,850 | 540–640 | 1,510–1,830 |

A gRPC stream with our own call IDs would be cheaper than unary calls. It was not built, since it would keep most of the code and add HTTP/2's flow control.

## Decision

Frames. gRPC alone would take half of a create's budget. It also starts a goroutine for each call, whereas an owner decides a request on the reading
goroutine. The cost is about 1,200 lines for framing, handshakes, timeouts and bounded queues, with a fuzzed decoder. [node-tls.md](node-tls.md) has the cost of TLS in a cluster.

## Fewer frames between gateways and owners

An owner pays about 80 µs for a socket write and 7 µs for a request, and with 40 gateways almost every request had its own frame. Commit `ca107b2` has these alternatives behind variables:

- **Shared:** all loops of a gateway use one connection to an owner, instead of one each.
- **Hold:** a write waits for the first reply to the previous one, for at most a percentage of the mean reply delay. 200% is one frame in flight.
- **Reply hold:** the owner likewise holds replies while more are due on that connection.

Commit `49682cf` has a **poll interval**: a loop of a gateway or storage server sleeps until 2 ms after its previous poll.

`scripts/bench-fan-out` offered 40,000 creates/s for 4 s to an empty store on 24 cores of an idle 32-core AMD EPYC virtual machine, at `391f44b`, which includes
[the storage client's changes](extent-batching.md). The variants alternated, and ranges are three runs. All roles became up to 12% cheaper from the first run to the third, as the host grew quieter.

| Gateways / owners / storage servers | Variant | CPU for each write, µs | Of which owners | Socket writes of gateways for each | Median, ms | p99, ms |
|---|---|---|---|---|---|---|
| 2/3/3, 8 KiB | A connection for each loop | 188–201 | 40–42 | 0.38–0.45 | 6.3–7.6 | 12–14 |
| | Shared | 183–187 | 29–30 | 0.26–0.28 | 7.3–7.6 | 13 |
| | Shared, hold 50% | 179–192 | 28–30 | 0.14–0.15 | 7.3–8.4 | 13–15 |
| 40/6/24, 1 KiB | Shared | 309–354 | 50–66 | 1.19–1.20 | 11–13 | 20, 24, 255 |
| | Shared, hold 50% | 298–338 | 53–60 | 1.18–1.25 | 12–16 | 24–36 |
| | Shared, hold 200% | 298–324 | 49–53 | 1.11–1.16 | 13–15 | 29–34 |
| | And reply hold 50% | 304–314 | 50–52 | 1.14–1.19 | 12–15 | 25–33 |
| | Shared, hold 50%, poll interval | 253–259 | 53–54 | 1.05–1.09 | 14 | 21–23 |
| 80/24/64, 1 KiB | Shared, hold 50% | 441–460 | 98–108 | 1.46–1.66 | 26–37 | 46–79 |

Sharing saves an owner 28% of its time. A hold halves the frames of a busy pair, but saves no measurable CPU time on loopback. It pays on separate machines, where a packet
costs more. These are single runs of 20 s in one cluster of 40 gateways and 24 owners, at 200,000 writes/s:

| Variant | Median, ms | p99, ms | Socket writes of gateways/s | Cores of owners |
|---|---|---|---|---|
| A connection for each loop, no hold | 82 | 220 | 236,000 | 13.9 |
| Shared, hold 50% | 67 | 182 | 138,000 | 11.7 |
| Shared, hold 100% | 64 | 162 | 118,000 | 12.5 |
| Shared, hold 200% | 66 | 163 | 113,000 | 12.9 |
| Shared, hold 50%, reply hold 25% | 67 | 165 | 136,000 | 13.6 |

The shared connection with a hold of 100% stays. That value was not measured on one machine. The reply hold saved no write, since a commit already answers many requests at once.

**The goal of 250 µs at 40/6/24 is missed.** The guess that batches would grow was wrong: a pair carries 167 requests/s and a reply takes a few milliseconds, so there is
seldom a second request to wait for. The cost is in waking processes. In a profile of gateways at 1,000 writes/s each, on a busy machine, a write took 2.6 context switches.
Switching and waking others took about a quarter of the time. The poll interval confirms that cause, and nearly meets the goal. It was removed because a lone client would wait
for it at every step. A rule that enables it only under independent arrivals has not been built.

A later trial scaled the shape down to 6/6/4 at 6,000 writes/s, on five pinned cores of a shared machine with the data on tmpfs. The variants took turns every 0.5 s in one run.

| Variant | Gateways, owners, storage and backend, µs | Median, ms |
|---|---|---|
| None | 206, 189, 154, 174 | 5.2 |
| Gateways poll every 1 ms; every 2 ms | 174, 192, 139, 182; 156, 192, 124, 191 | 6.5; 8.3 |
| Gateways and storage servers poll every 2 ms | 145, 190, 73, 201 | 11.9 |
| Gateways poll every 2 ms, and append every 6 ms | 142, 181, 81, 183 | 11.8 |
| Owners put a batch every 4 ms | 217, 152, 169, 134 | 6.7 |

The variants that save a sixth double the median, and the other roles spend part of the saving on smaller batches. Two rules were considered, and neither was built. A loop could wait while it is mostly
idle and has several slow requests, but that trades latency for time on a core that nothing else needs. Or it could wait while its machine is busy, but this shape keeps only half of its cores busy,
and at that threshold the servers of `tenure up` would always wait. There, polls of 2 ms in gateways and 1 ms in storage servers raised the median from 8.0 to 13.6 ms.

## Allocations

`BenchmarkLookup` shows that a call through the router allocates only its two decoded messages and their fields. Pending calls are in a slice, and a waiting request uses its loop's
timer heap. A handler that keeps its `respond` function allocates one closure. Pooling that was rejected: a handler that responded twice would answer another call.

## Connections without tasks

In a profile of 7 gateways, 4 owners and 4 storage servers with 1 KiB creates, `eventloop`, `rpc` and the coroutine switches had 35 of a write's 195 µs. No function did much: each was the first to touch a
cold stack, goroutine, signal or read buffer, of which every connection had its own.

Since `62ba6097`, a connection's reader and writer are *jobs*. Each run takes the loop's latest idle task, and a read buffer from a pool. A reader keeps both only while it waits within a frame, so the parser is still
blocking code. An idle connection no longer holds two stacks and 64 KiB, or 144 KiB with TLS. A write of one segment uses `sendto`, which bypasses the kernel's layer for files.

Odd and even nodes of one cluster (12/6/6, 6,000 creates/s, four cores) ran the two builds, and then swapped them. The CPU time of gateways, owners, storage and backend servers fell by 2.3, 3.2, 3.9 and 2.5%.
My guess had been 5%. Callbacks without any task would save the remaining switches, but those are warm now, and the parser would become a state machine.

## What a wide cluster spends

One profile of 40/24/24 on 24 cores of an idle AMD EPYC virtual machine, with 1,024 clients and 1 KiB, at `58cf825f`: 57,500 creates/s, 309 µs for each, and 6 idle cores.

| µs for each write | Gateways | Owners | Storage | Backend |
|---|---|---|---|---|
| Socket writes, with the delivery and the wake-up of the peer | 39 | 28 | 10 | 7 |
| Socket reads, `epoll_pwait` and context switches | 18 | 12 | 6 | 2 |
| `eventloop`, `rpc`, `tcp` and coroutines | 23 | 14 | 6 | 3 |
| Page faults | 2 | 9 | 0 | 2 |
| All | 147 | 92 | 50 | 20 |

A pair of a gateway and an owner carries 60 requests a second, so each request has its own frame in both directions. Only fewer active owners, or more delay, would change that.
In single runs, a poll interval of 1 ms gave 45,400/s, no `SCHED_BATCH` 58,000, and no change 50,700 and 57,500.

**Huge pages for the heap, without faults on the loop.** A goroutine applied `MADV_COLLAPSE` to each 2 MiB that was already 40% resident. In a paired run, gateways, owners, storage and backend servers
saved 1, 2, 2 and 5.5%. Collapsing the program's text as well added nothing. Each collapse blocks its range for 1.5 ms, and the resident size grows, so it was not kept.

## The result, with the new path of small requests

`3b1c2ad1` alternated three times with the third release, `7f9a478`, on a 32-core AMD EPYC virtual machine. Each load ran for 2 s on an empty store, and the lookups on tmpfs.
The host was busy: the cores waited for 44, 36 and 45 s in the third release's runs, and for 395, 72 and 5 s in the others. Cells list the three runs.

| Four cores; p99, ms | The third release | `3b1c2ad1` | With TLS between nodes |
|---|---|---|---|
| 16,000 writes/s | 21, 124, 24 | | |
| 20,000 | 24, 53, 19 | | 37, 23, 30 |
| 24,000 | 832, 1,868, 34 | 69, 22, 24 | 144, 27, 39 |
| 28,000 | | 149, 24, 33 | 1,245, 152, 103 |
| 32,000 (the floor: 164, 24, 95) | | 120, 26, 36 | |
| CPU time for a write at 24,000/s, µs | 163, 170, 141 | 127, 116, 123 | 132, 122, 129 |
| 60,000 lookups/s | 1,024, 87, 25 | 1,753, 266, 52 | |
| 30,000 operations/s of `cache`, with a build cache's sizes | 226, 108, 64 | 1,589, 404, 64 | |

| 40/24/24 on 24 cores, 1 KiB, creates/s | The third release | `3b1c2ad1` |
|---|---|---|
| 1,024 clients | 54,700, 59,200, 29,700 | 15,000, 30,500, 63,100 |
| 4,096 clients | 112,700, 132,400, 108,100 | 20,600, 62,800, 118,700 |

So the rate within 25 ms rose from 20,000/s to between 24,000 and 28,000, and with TLS it is about 20,000. The wide shape is level in its one quiet run. The goals of 2, 1.5 and 2 times are missed.

**This machine's disk ends a longer run.** At 26,000 writes/s, which is 500 MiB/s, the p99 of each 2 s was 20 to 30 ms for 12 s, and then 222 to 643 ms. At that moment the device's mean
write latency rose from 0.1 to 7 ms, and its rate fell to 450 MiB/s. So it sustains about 23,000 writes/s of 8 KiB.
