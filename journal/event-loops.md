# Event loops in the gateway

Replaced by [run-to-completion.md](run-to-completion.md).

## Problem

With a goroutine for each connection, the gateway took 160 of the 295 µs of a create. A request waits three times: for its
bytes, for the storage servers and for the owner. Each wait ended with a thread wake-up, often on another core with a cold cache.

The evidence was that the same code became cheaper with fewer processors for each process:

| Gateways | µs per create |
|---|---|
| Nine processors each | 180 |
| Four processors each | 132 |
| Six processes with one processor each | 81 |

## Options

- **One process for each core.** It is the cheapest, but each process has its own batches, cache and connections to every
  server. Batches across a network would be a sixth of the size.
- **Callbacks on an event library.** The S3 front end, the streaming of large bodies and the retries would all become state machines, and
  the simulation could not run the same code.
- **Coroutines on locked threads.** `iter.Pull` switches stacks without the scheduler. A loop owns an epoll set, and its connections
  run the unchanged blocking code. Protocol code already waits only through `sched.Runtime`, so a wait can suspend one coroutine.

## Decision

Coroutines. With [pacing](pacing.md) they took the gateway to 148 µs, and to 116–124 µs with the changes to the transport. Their gain alone was
not measured end to end. For a handler that never waits they cost about 10 µs more than goroutines ([http-server.md](http-server.md)).
The price is a rule: a handler that blocks in any other way stalls its whole loop.

A busier loop is cheaper, since each wake-up serves more requests. On 24 cores, with two gateways and 50,000 creates/s of 6 KiB, in three alternating runs:

| Loops for each gateway | Gateway, µs | p99, ms |
|---|---|---|
| 6 | 123, 102, 104 | 163, 24, 35 |
| 4 | 101, 93, 96 | 33, 28, 34 |
| 3 | 99, 91, 89 | 51, 35, 63 |

`tenure up` uses four. They also serve 100,000 reads/s, at 121–127 µs against 137–139 for six.

## What remains

A gateway's profile at 45,000 creates/s: 24% socket calls, 18% MD5 and SHA-256, about 8% scheduling of the goroutines that talk to other
nodes, 5% copies, 4% allocation, and no other item above 4%. Moving those connections into the loops is the next step. It was not built.
