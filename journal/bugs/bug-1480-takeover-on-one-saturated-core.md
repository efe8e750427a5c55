# Bug 1480: on one saturated core, the loss of the controller and several owners takes over 10 s (open)

It was listed as [bug 60](bug-60-large-cluster-outages.md) until the storms of connections got that number to themselves. The two share no remaining cause: this one needs no TLS and no late reply, only more serial calls than the core has time for.

**Found by** runs on 779 machines (`scale.md`, `large-clusters.md`), and repeated on one machine by an independent model, testing the core.

**How it shows.** 779 servers had elections without a fault, and outages of 14.5 and 21 s after the controller and seven owners died. Nothing was run on 779 servers again.
On one machine it shows only on starved cores. All figures below are for 63 processes (40 gateways, 16 metadata servers) without TLS on one core, with 40 flooding clients. The controller and its four successors are killed.
The machine's other cores were busy, and equal runs differ by a factor of two or more.

**What the code added.** Every process kept probing each dead server, and each probe costs a dial.

- In the first seconds, the gateways sent 1,000 direct probes a second, 950 through relays, and 500 before their heartbeats. About 1,800 dials a second failed, and opening connections took 37% of the gateways' profile.
- The gateways got 57% of the core, and the three backend servers 5%. A backend call then took 150 to 950 ms at the median.

**Fixes.**

- Refused peers take turns at being probed, each at least once a second.
- A relay reports that the peer has refused it too. Three such reports pause the search for 3.2 s, and no round starts while the previous one is pending.
- A gateway reports a member that refuses connections without probing it again.
- Earlier: a gateway does not ping such a member, and slow answers pace its pings and its reads of the map.

| Code | Cores | Longest outage of a key | Median | Runs over 10 s |
|---|---|---|---|---|
| Before the first three fixes | 1 | 7.4 to 19.2 s | 12.5 s | 4 of 6 |
| With them | 1 | 4.2 to 13.8 s, and once over 18 s with three elections | 8.1 s | 7 of 22 |
| With them | 2 | 3.3 to 6.3 s | 3.7 s | 0 of 3 |

**What is left is the core.**

- The idle cluster takes 55 to 77% of it. Under the flood it is saturated, and keys wait for 1.9 to 5.5 s without a fault.
- The kernel needs 1.2 to 1.7 s to close the port of a killed process.
- The protocol needs over 20 backend calls in sequence: 9 to elect, 6 to seal, 3 to commit the map, and the successors' reads and commits. Each waits in the run queue of 63 processes.
  Even without any search for relays, a call took 100 to 310 ms at the median, and the outage 7.6 to 10.8 s in three runs.
- With a quota for each process instead (2% of a core for a gateway, 4% for a metadata server, 5% for the others), the outage was 5.2 s in one run before the fixes.

| Attempt | Result |
|---|---|
| Pace the probes of refused peers by the latency of the last search | 10.0 to over 16 s in three runs. The first result of a round is usually fast |
| Also, send no pings during a takeover | 10.1 to over 16 s in three runs |
| A stagger of the candidates that grows with the backend's latency | Not built. In the traces the winner's calls follow each other without a retry, so the ten losers cost only their own few calls |
| Data directories in memory | 8.8 s in one run, with puts as slow as on the disk |

**A second trace, on a machine with a load average of 60 to 260.** The idle cluster took 62 to 92% of the core, and after the kill the gateways got 48 to 63% and the backend servers 4 to 8%, about half of what they use when idle.
With `43cfe07` the election ended after 4.0 to 5.5 s, and the first shard opened after 10.8 s or later. The other dead owners were sealed about 1 s after the controller, since a refused connection alone does not convict a member that the new controller has never reached.
In the gateways' profile, context switches took 26%, Go's monitor thread 20% (the two overlap), and opening connections 13%. So most of the cost is in waking threads.
These settings were applied from outside to unchanged processes. A run ended after 16 s.

| Setting | Longest outage of a key | Why it was not adopted |
|---|---|---|
| None, with `43cfe07` | 15.2 to over 16 s (7 runs) | |
| No flood | 13.8 to over 16 s (3) | |
| Two cores | 3.4 and 6.5 s | |
| The kernel's default policy and time slice | Over 16 s (3) | No gain |
| Gateways at nice 5 | 13.3 and 15.5 s | Too little |
| Gateways at nice 10 | 6.3 to 9.2 s (3) | Beside any other program, a gateway would get a tenth of its share. A process cannot undo it without privileges |
| A timer slack of 5 ms for the monitor thread | 10.1 to 13.8 s (3) | Too little |
| A timer slack of 1 ms for all threads | 10.8 to over 16 s (3) | Too little |
| A timer slack of 5 ms for all threads | 6.3 to 7.8 s (3) | It delays every timer, and even 1 ms was [removed for its latency](../disk-io.md) |

**Adaptive timer slack was built and not adopted.** Once a second, each process read its threads' `schedstat`. If the mean run-queue delay of a time slice exceeded a threshold, it set a slack of 5 ms on all threads for 5 s.
The three settings ran at the same time, each on its own core, with data in memory.

| Threshold | Longest outage of a key | Processes with the slack raised before pinning, with three clusters on four cores |
|---|---|---|
| Off | Over 16 s in 3 runs | |
| 10 ms | 13.0, 13.8 and over 16 s | 0 |
| 1 ms | 6.1, 7.4 and 8.2 s | 29, 58 and 63 of 63 |

With 1 ms, the slack was already raised before the kill, so it delays timers on a busy machine without a fault.
Twelve processes on one core with eight writers did not have it raised at the end of three runs, and served 805 to 1,018 writes/s, against 754 to 969 without it.

**Its variants and costs were then measured with `15bf3d2`, and all were rejected.** Two settings ran at a time, each on its own core of a busy machine. The slack is 5 ms.

| When and where the slack is raised | Longest outage of a key | Runs over 10 s | Why it was rejected |
|---|---|---|---|
| Never | 13.8 to over 16 s | 7 of 7 | |
| Above a delay of 1 ms | 4.2 to 13.3 s | 1 of 5 | It can stop a process, and it delays requests without a fault |
| Above a delay of 3 ms | 7.0 to 15.9 s | 1 of 4 | It can stop a process |
| Above 1 ms, in gateways and metadata servers, while a peer refuses connections and no thread waits for a disk | 7.3 to 14.0 s | 4 of 6 | Too little, and a race remains |
| From outside, at the first seal, when a shard loses its owner | 10.3 to 15.2 s | 4 of 4 | Too late |
| From outside, at the kill | 5.7 to 8.8 s | 0 of 4 | Only a bound, since no process knows that instant |
| Always, except in Go's monitor thread | 10.7 to over 16 s | 4 of 4 | Too little. It bounds what event loops could gain by setting their own slack |
| Always, only in the monitor thread | 8.8 and 11.4 s | 1 of 2 | Too little, as above |
| Always, in gateways | 7.5 to 13.5 s | 1 of 4 | A listing's median rises from 7.0–8.0 to 10.8–13.2 ms |
| Always, in metadata servers | 8.8 and over 16 s | 1 of 2 | It rises to 15.0–15.7 ms |

- **Changing the slack can stop a process.** Without privileges, a write to another thread's `timerslack_ns` fails with `EPERM`. That leaves `syscall.AllThreadsSyscall`, which stops the world until every thread has handled a signal, and a thread that waits for a disk handles none.
  A gateway had its access log on a frozen filesystem, and its core was busy for 4 s. It served nothing for the remaining 18.9 s of the freeze. Without the adaptive slack, it had no outage.
  Skipping the change while a thread is in uninterruptible sleep avoided that. But on the starved core, the check and the change took 73 to 168 ms at the median and up to 295 ms, in which a disk can begin to hang.
- **The latency,** with 12 processes, in three runs each:

| Load | Slack | Median without it | With it |
|---|---|---|---|
| 500 operations/s of `publish` on two cores | Always | 3.0–4.8 ms | 6.3–7.0 ms |
| The same | Above 1 or 3 ms, which was not reached | 3.0–4.8 ms | 3.5–4.5 ms |
| 256 closed loops on two cores | Above 1 ms, in 3 processes | 30–42 ms | 34–36 ms |
| 256 closed loops on one core | Above 1 ms, in 6 processes | 89–110 ms | 81–98 ms |
| 300 operations/s in the 3 s after that | The same | 7.1–9.9 ms | 6.2–8.4 ms |
| One client's listings just after that | The same | 12.6–14.6 ms | 23.3–28.4 ms |

The latency alone would be a fair price. But no variant that a process can apply kept every run within 10 s, and each adaptive one lets a hanging disk stop a node that now keeps serving.

**Nothing is left to try on one machine.** Whether 779 servers with cores of their own now keep P5 is unknown, and needs a run on that many machines.

**Slow starts are not caused by the arbitration of bug 336.** In 8 of about 50 starts, with three such clusters on four cores and a busy disk, the first rebalance had not ended after 60 s. Alternating starts with data in memory gave:

| Code | Starts | Time until healthy | Median |
|---|---|---|---|
| `43cfe07` | 30 | 10.1 to 38.7 s | 17.2 s |
| With the arbitration and bug 381's fix | 30 | 8.7 to 58.2 s | 24.1 s |

A build that logs each arbitration logged none in 21 of those starts, and no decision changes without one. In one more round of each, beside a compiler, 2 of 3 starts of `43cfe07` exceeded 40 s, and 3 of 3 with the arbitration.
The time grows with the number of maps, 9 to 174. The slow starts that were inspected were still moving 8 shards at a time. The difference between the medians was not traced, and the newer build includes other fixes.

**Tests.** `TestExitedPeersGetFewProbesAndAreSeenToReturn`, `TestHeartbeatsReportARefusingMemberWithoutProbingItAgain`, `TestPingRateFallsOnlyWhileEveryAnswerIsSlow` and `TestMemberThatRefusesConnectionsIsNotPingedAgain` failed before their fixes.
`TestLossOfTheControllerAndItsStandbysOnOneCore` reports the bug.

**Cost.** When several servers are down, the restart of one is noticed within 1 s instead of 0.2 s. A relay to a server that restarts behind a cut link is found within 3.2 s instead of 1.6 s.
A link that is cut by a firewall's resets cost 0.4 to 0.8 s, as against 0.3 to 0.7 s before. After a slow round, a gateway takes no sample of slow owners for up to 1 s.

**The controller has since been split** ([planner.md](../planner.md)). In the simulator, the loss of the controller and ten owners among 1,000 processes costs 1.9 s, and among [840 servers](../thousand-machines.md#840-servers-on-500-machines) with cores of their own, that of the controller and seven owners cost 4.4 s.
