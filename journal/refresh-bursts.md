# What delays requests in a full cache

## Problem

`steady` at 20,000 writes/s and 5,000 lookups/s on four cores had a p99 of 73 to 144 ms, in a cache of 1 GiB on an idle 32-core virtual machine with one disk.

## Method

Six runs of 14 s at `d5a2a2d2`, three with the data on tmpfs, recorded the p99 and the generator's send delay for every 100 ms, beside each role's CPU time and the disk's counters.
Profiles on another machine were divided into quarter seconds.

| Cause | Evidence |
|---|---|
| The rate is 85 to 90% of the capacity | The gateways used 1.5 to 1.8 of their two cores, and the servers 1.7 to 1.9. Any disturbance left a backlog |
| The disk slows down | In the two worst periods on the disk, its writes waited 5 to 15 times as long, for seconds |
| The generator pauses | Several spikes began with a send delay of 50 to 130 ms |
| Fresh pages of tmpfs, probably | Two of its three runs collapsed while the storage servers' CPU time nearly doubled. The third had a p99 of 22 ms |
| **Refreshes come in bursts** | Spikes to 60–90 ms had twice the disk's reads, and a quarter more of the owners' time. In the profiles, refreshes ran for 0.75 s of every 2 s |

Flushes, garbage collection and the value logs' maintenance each stayed below 4% of the two cores in any quarter second, apart from one collection at 6%. No merge ran in those profiles.

## The bursts grow with the cache's age

`RefreshBefore` advances by whole slots, and a slot is up to a 64th of its age. Its refreshes were spread over 0.75 s, whatever its width. In a cache that holds a day, 11 to 22 minutes' worth were therefore due at once,
and only the pacer held them back, which yields at a latency of 125 ms. No benchmark ran long enough to show that.

Each owner now has a hand of its own, which crosses a slot in three quarters of its width. The planner's lead covers that. The slot that eviction takes next is never delayed, so a surge of writes cannot make the cache wait.
Narrower slots would have enlarged every usage report.

Two clusters ran side by side for 520 s, at 300 writes/s and 200 lookups/s of 1 KiB, in a cache that holds 4 min 48 s. These are the refreshes per second in each half second of the last two minutes:

| | Mean | p95 | Maximum | Half seconds with none, of 240 | Hit ratio |
|---|---|---|---|---|---|
| Before | 57 | 268 | 348 | 73 | 96.2% |
| `c5cd35aa` | 57 | 108 | 346 | 3 | 96.2% |

The remaining maximum was not traced. A cache that is younger than two minutes is unchanged. In the smallest ones, the minimum age limits the hand, which then moves with the cluster time in steps of 2 s.
