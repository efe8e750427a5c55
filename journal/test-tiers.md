# Tiers of tests, and lanes in CI

## Problem

`make test` took 11 minutes on 32 cores and 20 GB of disk, so nobody ran it before a commit. CI reported a lint error only after the tests, and
ran the tests with limits in real time on the same cores as the simulation.

## The quick tier

Each time is one run on two cores of a busy 32-core machine, with compiled packages and without cached results.

| Contents | Time |
|---|---|
| Every package under `internal/` with `-short` | Over 4 min 29 s: the simulation crashed early in that run. `internal/backend` alone took 239 s |
| The same, but only the contract test of `internal/backend`, ten seeds of the simulation, and one run of `tenure up` | 2 min 43 s |

The second is `make test`. Skipping the slow tests under `-short` instead would have removed them from the race detector's run too.

## Lanes

The first design ran three lanes at once, on a third of the cores each: the fault suite, the other real clusters, and the work that only computes. On 26 cores that kept about 300 threads runnable,
and the virtual machine's host withheld up to half of its CPU time. Beside other loads, three tests missed limits of a minute. Cores of their own do not isolate timed tests from a saturated host.
So the real clusters now run first, in two lanes, and the rest afterwards. A lane continues after a failed target, so one run shows every failure.

## The simulation's memory

The tests of `internal/simulation` reached 45 GB, and three such runs filled a machine of 128 GB. The manual had called that 20 MB for each seed.
A profile after 24 seeds held the buffers of finished clusters. The likely cause is that servers have `sync.Pool` fields, which the runtime keeps reachable for one more collection:
with `GOGC=600`, that garbage counts as live, and raises each next goal. With a heap limit of 8 GiB, runs of the package were seen at 7 to 9 GB.

## The duration of CI

At `d982c276`, on 32 cores with warm build caches, CI took 1,474 s: 76 s for the linters and the quick tier, 818 s for the real clusters, and 580 s for the rest.
The fault suite (767 s) and the simulation under the race detector set those times.

## The memory of the simulation

The tests of `internal/simulation` took 575 s on 16 cores, and about 1,000 s under the race detector, although each alone sums to under 1,000 s of CPU time. The heap grew to 17 GB, above the limit of 8 GB, so the collector ran continuously.

- **A wrong guess:** leaked coroutines. They belonged to about 90 concurrent runs, since each parallel test starts one run for each core. A semaphore now allows one for each core in all, but the heap still grew.
- **The cause:** a pooled `replyWaiter` or `inboundBatch` kept a pointer into a finished run, and the next run ended while it held that value. So every run kept earlier ones reachable. `releaseState` now empties a finished simulator, and a pooled batch forgets its owner.

The live heap now stays below 3 GB without the simulation of 1,000 nodes.

## The race detector, and the fault suite's disk

With that leak fixed, the simulation still took 895 s under the race detector, which frees no coroutine that has ended. Reusing coroutines across runs halved its memory to 14 GB, but it had not finished after 630 s,
of which the kernel had nearly half. So each test now has its own process.

The fault suite has six clusters since it runs three copies too. Beside the other tests of real clusters, on a host that withheld a fifth of the time, three of them missed a limit in the same minute.
A fourth had an outage of 15 s in a scenario that restarts every node twice. A stall of the shared disk is the likely cause, and was not proven. The suite now runs alone, which costs about ten minutes.

## Work beside the fault suite

At `dfb4f638` CI took 2,348 s on 32 cores. The fault suite kept twelve of them busy for about 950 s, and the tests that only compute took 767 s at the end.
The figures below are single runs on a crowded machine, at a load of 100 to 300 on 22 cores. So they give CPU time, which is higher there too.

**Why the race detector took 577 s.** Four more packages run many simulations in one process, as `internal/simulation` did. The table is for `-race -short`.

| Package | One process for the package | One process for each test |
|---|---|---|
| `gateway`, `controller`, `cluster/mapstore` | 2,606 s of CPU, half of the gateway's in the kernel; the first two were stopped unfinished after 790 and 470 s | 1,561 s with the build, and 464 s on six workers |
| `backend` | 960 s of CPU, stopped unfinished after 290 s. One test took 123 s | That test took 15 s. With `simulation`, 6,467 s of CPU |
| All other packages | 1,240 s of CPU; the longest took 213 s | Not changed |

`GOGC=600` and `GOMAXPROCS=1` each changed the CPU time of two such tests by under 5%.

| Option | Decision |
|---|---|
| Divide the scenarios among twelve clusters | No. Younger clusters are an easier test, and twice as many would share the disk |
| Shorten the scenarios | No. They take 3 to 94 s, and wait for states or hold the fault |
| Compute at idle priority, with the fault suite on all cores | Written, and dropped before any run. Linux wakes a task on a core with only idle-priority work as readily as on a free one, so the lane's duration would be unpredictable |
| Compute beside the other real clusters | No. They saturate the cores at times |
| **Give the fault suite 21 cores, the simulated packages 10 and the models one** | Built in `c1bb72ec`, and removed after the run below. That lane has about 9,700 s of CPU time, so it ends about when the suite does. At most 23 cores are busy, unlike in the first design of lanes |

The mutants and the other unit tests stay at the end, since they write to the disk. The tools are installed during the lint.
From those parts, CI should have taken about 1,650 s. The tests of real clusters cannot gain from another order: `test/identity` and `test/operations` each took over 360 s, and both start early.

**In its one full run, on 28 cores, the fault suite passed but took 1,534 s instead of about 950.** It had 18 cores, and the other 14 were busy for most of that time, so the cause is not isolated.
That cancels the gain, and leaves its limits less slack. So the suite runs alone again, and everything that only computes runs at the end.
With that order, CI took 2,336 s on 32 cores at `7eb7be39`: 980 s for the fault suite, 560 for the other real clusters, and 700 for the last lanes. So it is no faster than before, and above the aim of 35 minutes.
