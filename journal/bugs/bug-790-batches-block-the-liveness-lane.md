# Bug 790: an overload of the backend costs a lease (fixed)

**Found by** `TestFaults/seed-1-widecolumn` at `a472948`, in "overload of backend servers", on a cluster that was eight minutes old. Nothing is lost.

**How it shows.** With 192 KiB/s from each owner to the backend, two owners lost their leases, goodput fell to 123 requests/s, and a request took 12.1 s.

**First suspicion.** The failing scenario itself was not reproduced. Since `3ab861d`, batches left `rpc.LaneLiveness` while their puts took 50 to 750 ms, and returned to it above that. So the slowest batches used that lane, and shared the link with later batches on `rpc.LaneInteractive`, and with flushes.
A server that cannot list its own log for 500 ms answers probes with `ReachesBackend` false, and its renewals then do not lower the age of its lease.

The failed run has no trace of puts. One of two replays of its scenarios with such a trace lost a lease in "pause during an overload: backend", and failed. After a put of 1.07 s, a batch of 22.7 kB occupied the liveness lane for 2.05 s.
Five later batches were put meanwhile on the other lane, at most 0.66 s apart, and the lease expired 0.13 s after that put. The probes' answers were not traced: they are the only rule that expires a log that grows so often.

**First decision.** The change of lanes was reverted, with its test, so batches of up to 32 KiB used the liveness lane as in the fourth release. One replay of the aged cluster passed that way, as did one of the two with the change.

**The alternative, `e13a1d3e`,** is in the history and not in the tree. It keeps batches above 1 KiB off the liveness lane for 2 s after any slow put, and renews the lease with an empty batch once large puts have delayed it for 750 ms.
That would also protect the lease from one slow batch on that lane, which the fourth release does not. But an owner whose large puts never finish would keep its lease for about 5 s in place of 2 s, it adds five constants,
and it had passed only the short simulation and the overload scenarios of young clusters.

**Measured.** No young cluster reproduced the failure. This is the longest time between two finished puts of an owner, in each run of the scenario, with seed 1 or 9, at load averages of 50 to 300:

| Cluster | `767d295` | `a472948` | The same without the change of lanes |
|---|---|---|---|
| New, with 40 s of overload | | 0.68 s, 0.78 s | 0.84 s, 0.69 s |
| After a full backend disk | 0.83 s | 0.84 s | 0.72 s |
| After 120,000 requests | 0.77 s | 0.79 s | 0.69 s |
| The same, with `MergeRatio` 2 | 0.84 s, 0.81 s | 0.85 s, 0.86 s | |

So the time between renewals was a wrong guess at the cause. Batches and index puts took about 60 and 30 to 60 kB in 2 s, before replication, at both commits.

## The cause, and a lane for batches

A trace of every backend call showed that the revert had left the cause in place. With all batches on the liveness lane, a server's lists waited behind them for longer than the 500 ms after which it reports that it does not reach the backend.
Its lease then survived only while the observer's lists were as slow. The same wait was in every fence get, and in each of a takeover's serial calls.

Every batch above 1 KiB now takes `rpc.LaneCommit`, which is as urgent as the liveness lane at both ends. That needs no measurement of latency, and none of the five constants of `e13a1d3e`.
These are simultaneous runs of "kill without a pooled limit", twice on each cluster, at a load average of 50:

| | Batches on the liveness lane | On their own lane |
|---|---|---|
| Longest list or fence get in each 2 s of the overload | 410 to 1,010 ms | 55 to 115 ms, and once 330 |
| Longest time between two puts of a log | 0.78 s | 0.83 s |
| Longest request | 3.3 and 4.8 s | 1.8 and 2.4 s |
| Longest wait for two cycles of every shard, of 10 s | 5.1 and 7.4 s | 3.6 and 4.1 s |

An earlier pair with six backend servers, and both clusters on six cores that other programs saturated, waited 8.1, 5.9 and 5.9 s against 6.9, 9.3 and 4.1 s. It had no trace.

Slow lists had also told an observer that the backend delays renewals. So a lease that is already suspected now ages at half the rate while its member answers that it reaches the backend: one batch may take 3.2 s.
A member that has stopped answers nothing, and expires as before.

**Tests.** `TestOnlyBatchesOfOnePacketShareTheLaneOfListsAndFenceGets` and `TestMemberWhosePutsAloneAreSlowKeepsItsLeaseLonger`.

**Left open.** The first batch of a flush or merge after the bandwidth drops has its full size, and one such put timed out after 10 s. That may be why a request took 12.1 s after the takeover; it was not shown.
