# Idle connections, and how connections end

## Problem

Each connection had a coroutine and a timer. An open loop opens a connection for each waiting request, so one stall left thousands of idle stacks for every later garbage collection to scan.
Nothing knew which connections were idle, so a gateway at its limit refused every new client, and needed a short idle timeout, below that of load balancers.

## Decision

A connection has a task only while it has a request. Otherwise it is an entry in its loop's list, by age, and so is one whose input waits for the loop. TLS has no call that tells
whether it has buffered input, so the handler reads once without waiting. That read fails with a timeout, after which TLS can continue.

With 10,000 idle connections and a closed loop of 64 small creates, on a busy machine with `GOGC=100`, in the last three collections of one run each:

| | `6a2e6f6` | `0b93e1e` and the next changes |
|---|---|---|
| Mark phase | 34–43 ms | 6–10 ms |
| Its CPU time | 73–112 ms | 12–14 ms |
| Resident memory before the load | 87 MiB | 44 MiB |

An idle connection then still had eight objects, and now has three. So marking still grows with the connections, more slowly.

| Event | Rule | Rejected |
|---|---|---|
| The limit of connections | Close the oldest that have been idle for 1 s | Closing any idle one: under load, that hits clients between two requests |
| Idle timeout | 2 hours | A setting. With eviction, a long timeout costs nothing |
| SIGTERM | Answer with `Connection: close`, and serve until each poller of `/readyz` has seen three failures | A fixed delay, which slows every restart that has no load balancer, and is too short for some that have |
| An early refusal | Send it first, then discard the body under the limits of an upload | A longer fixed time, which some upload always exceeds |

## Finding a task that stalls its loop

A limit on a turn's elapsed time fails on a busy machine, and in every test that pauses a process. The thread's CPU time is no measure either, since Go moves a loop between threads.
So a watchdog reads the stack of a task that it finds running twice in a row. A sleep or a channel is a failure at once. A computation is one if the stack keeps changing
while the process uses 80 ms of CPU time. Reading stacks stops the world, so only tests run it. Production exports the histogram of turns.
