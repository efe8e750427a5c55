# What an idle process spends

## Problem

An idle cluster of 40 gateways, 24 owners, 24 storage servers and 3 backend servers used 1.5 to 1.8 cores, with 31,000 context switches a second.

| For each process, on a busy machine | Thousandths of a core | Context switches/s | What it does each second |
|---|---|---|---|
| Gateway | 14 | 260 | About 25 timers, 8 pings of arbiters, 2 heartbeats, 3 calls for the map |
| Owner | 33 | 540 | About 60 timers, 4 lease renewals, 8 lists of leases, 4 probes, the witnesses |
| Storage server | 11 | 250 | About 12 timers, 3 calls for the map, a probe of the disk |
| Backend server | 62 | 710 | 100 syncs and 400 socket writes for the above |

The counts are from `/proc/PID/task/*/schedstat`, and from temporary counters in `sched` and `rpc`. A gateway's profile had 61% in system calls
and 36% in Go's scheduler. The tasks themselves are cheap, and `strace` showed where the switches come from:

- **A Go timer costs about five.** The runtime truncates its wait to milliseconds and so waits twice, wakes a second thread for the goroutine,
  and its monitor thread wakes for the timer and once more afterwards.
- **An exchange of messages cost about four more than it needs.** The loop called `runtime.Gosched` before and after it parked, each of which wakes a thread.
  It then waited for 10 ms in a raw system call, during which the monitor thread polls.
- **A blocking system call resets the monitor thread to 20 µs,** for 50 rounds. That thread had half of an idle storage server's switches.

## Tried

`scripts/bench-commit 40/24/24` at 10 creates/s for 3 s, on a 32-core AMD EPYC virtual machine, with the variants alternating. A third round fell into a stall of the host.

| Change | Cores | Decision |
|---|---|---|
| None | 1.60, 1.51 | |
| A loop keeps its thread, and wakes another, only after 16 turns that are less than 10 ms apart | 1.41, 1.49 | Kept |
| And periodic tasks move to the multiples of their intervals, so that they share wake-ups | 1.39, 1.31 | Not kept: `25ede3fa` |

On the busy machine the three had 32,600, 30,600 and 26,400 context switches a second, in one run each, and later runs under more load showed no order.
At 15,000 creates/s they did not differ by more than their runs. My guess was that the two would halve the cost. They save about 6% and 7% of it.

The alignment also keeps processes that started together in phase for ever. With it, the simulated takeover of `TestControllerWithASlowNetworkKeepsItsRole` reached its
limit of 4 s. I did not establish that the phase was the cause, since half a percent of the cluster's cores is no reason to touch the failure detector's timing.

## What remains

Most of the cost is the protocol's own messages, each of which wakes a halted core. Fewer of them would lengthen the detection of a failure.
Only the monitor thread should get a larger timer slack, but Linux lets a thread set another's only with `CAP_SYS_NICE`, and a slack
for all threads [slowed a lone client](run-to-completion.md#wrong-guesses).
