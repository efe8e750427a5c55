# The gateway's CPU time for a small request

## Problem

At 22,000 creates/s a gateway took 78 µs for each, and the floor's about 50. The profile had 36% in the kernel, 26% in MD5 and SHA-256, and 38% in some 300 functions, of which only
`memmove` (3.3%) and the header parser (1.5%) exceeded 1%. The virtual machines have no performance counters, so the cause of that flat part had to be found by trial.

A core's speed varies more than most gains here. So some trials compare two gateways of one run, and others divide the samples of user code by those of MD5.

## Tried

| Change | Guess | Result |
|---|---|---|
| Stages: up to 16 clients first all read, then all parse; responses are all built, then all written | The kernel evicts our code from the instruction caches | No gain. User time of a create was 58–67 µs with it and 58–68 without, and that of a read 17–21 and 16–21 (four runs each, swapped between two gateways, on a busy machine). Not kept |
| MD5 and SHA-256 alternate every 64 to 256 bytes | They use different units, so one hides behind the other | No gain: 20.8–22.6 µs for 8 KiB against 21.2. Not kept |
| Profile-guided optimization | Inlining suits a flat profile | No clear gain: user time over MD5 was 3.31, 3.47, 3.29 against 3.26, 3.52, 4.13. It adds 40 s to a build. Not kept |
| `b85a3e0`: one pass over the headers, dates without layouts, prepared error documents, no clock for a transfer that cannot wait, a body hashed in place | The largest named costs | These functions were about 4% of a profile before. The gain is within the noise of a run |
| Reading a resumed task's stack and request in one pass | Their cache misses would overlap | No gain: user time over MD5 was 3.01 and 3.32 against 3.13 and 2.94. Not kept |
| `ad00a02`: a PUT's state is recycled | Fewer collections and page faults | It removes 730 of the 1,300 bytes that a create allocated |

## Paired gateways

The trials above could not resolve less than about 7%. One binary took 45 µs for a write and, a minute earlier, 109 µs, with the load on the host's other threads.
So the two gateways of one cluster now run the two builds at once, get equal shares of the requests, and exchange their cores every 250 ms. Their CPU times
come from `/proc`. Equal builds differed by 0.5–2% in runs of 10 s. Each cell is the changed build's CPU time over the other's, in a closed loop of 192 clients unless a rate is given.

| Change | Guess | Ratio | |
|---|---|---|---|
| [MD5 of a whole batch at once](body-hashing.md) | One chain leaves the core idle | 0.93, 0.92 | Kept |
| Prefetching the next task's stack | Resumed stacks are cold | 0.98, 0.97 | Not kept: assembly that depends on Go's stack layout, for 2% |
| The same, and everything that the stack points to | So are the requests | 0.975, 0.99 | Not kept |
| Profile-guided optimization | | 1.00, 1.03 | Not kept |
| Up to 16 tasks pass each stage together: reading, parsing, authentication, execution, writing | The instruction caches and branch predictors are cold | 0.99 to 1.015 for four choices of stages, with 256 clients | Not kept |
| `MADV_HUGEPAGE` for the heap's growth, without populating it | 0.15 page faults for each write | 1.00, 0.995, 1.06 | Not kept |
| Reno in place of BBR | BBR paces with timers | 1.00; 1.025 at 12,000/s | Not kept |
| `GODEBUG=asyncpreemptoff=1` | A loop is preempted every 10 ms | 1.02, 1.00 | Not kept |
| The cache of bodies admits only a second miss | Bodies that are read once grow the heap | 0.98, 0.98 for Zipf reads; 1.00, 0.99 for `steady` | Not kept: a third of the page faults, but more reads from storage |

Bodies do not evict the code or its state either: with bodies of 64 bytes at one gateway and of 8 KiB at the other, our own code and the runtime had 4,377 and 4,451 samples.
They are about 30 µs of a write's 76, against the floor's 5, in some 700 functions. What remains untried is a second, stackless path for small requests, which would repeat the logic of every layer.

A profiler that is attached to a process adds 30% to its CPU time here, at 8,000 samples/s. So an interrupt costs about 35 µs, and so, presumably, does waking a halted core.
That explains why the following changes of the whole cluster gained nothing. They alternated with the unchanged build in runs of 2 s, with the servers on four cores.

| Change | Result |
|---|---|
| Unix sockets between the nodes of one machine | 21,000–24,000 creates/s against 22,300–24,000, in five runs of 384 clients. The network stack is not the cost |
| Gateways always borrow the servers' cores | 17,900–19,800 against 19,100–21,200 |
| At least 3 or 5 ms between a gateway's appends | The same CPU time in gateways, owners and backend servers, and 10–14% less in storage servers at 5 ms |
| No pacer toward owners; turns of 0.5 ms; writers before clients' input; overlapping appends after 1.3 ms | At 15,000/s, median p99s of 21, 23, 24 and 27 ms against 22, in six runs each that ranged from 14 to 55 |

Three gateways on three cores, with all servers on the fourth, gave 10,600–15,200 creates/s against 17,600–26,600, in three runs of 400 clients.

The servers' CPU time is elastic. They used 1.6 to 1.8 of their two cores at any rate from 13,000/s, and with 6,000 clients a write cost them 32 µs against 46 with 256.
