# Bug 790: an overload of the backend costs a lease (fixed)

**Found by** `TestFaults/seed-1-widecolumn` at `a472948`, in "overload of backend servers", on a cluster that was eight minutes old. Nothing is lost.

**How it shows.** With 192 KiB/s from each owner to the backend, two owners lost their leases, goodput fell to 123 requests/s, and a request took 12.1 s.

**Cause.** Since `3ab861d`, batches left `rpc.LaneLiveness` while their puts took 50 to 750 ms, and returned to it above that. So the slowest batches used that lane, and shared the link with later batches on `rpc.LaneInteractive`, and with flushes.
A server that cannot list its own log for 500 ms answers probes with `ReachesBackend` false, and its renewals then do not lower the age of its lease.

The failed run has no trace of puts. One of two replays of its scenarios with such a trace lost a lease in "pause during an overload: backend", and failed. After a put of 1.07 s, a batch of 22.7 kB occupied the liveness lane for 2.05 s.
Five later batches were put meanwhile on the other lane, at most 0.66 s apart, and the lease expired 0.13 s after that put. The probes' answers were not traced: they are the only rule that expires a log that grows so often.

**Fix.**

- Batches above 1 KiB avoid the liveness lane for 2 s after any slow put. One fast put no longer ends that.
- The upper limit existed to give slow batches the priority of that lane. Now a log whose large puts have delayed its renewal for 750 ms puts its open batch, and then an empty one, which takes the liveness lane. It stops at ten uncommitted batches, so large puts that never finish cost the lease after about 5 s in place of 2 s.

**Measured.** No young cluster reproduced the failure. This is the longest time between two finished puts of an owner, in each run of the scenario, with seed 1 or 9, at load averages of 50 to 300:

| Cluster | `767d295` | `a472948` | The same without the change of lanes |
|---|---|---|---|
| New, with 40 s of overload | | 0.68 s, 0.78 s | 0.84 s, 0.69 s |
| After a full backend disk | 0.83 s | 0.84 s | 0.72 s |
| After 120,000 requests | 0.77 s | 0.79 s | 0.69 s |
| The same, with `MergeRatio` 2 | 0.84 s, 0.81 s | 0.85 s, 0.86 s | |

So the time between renewals was a wrong guess at the cause. Batches and index puts took about 60 and 30 to 60 kB in 2 s, before replication, at both commits.

**Left open.** The first batch of a flush or merge after the bandwidth drops has its full size, and one such put timed out after 10 s. That may be why a request took 12.1 s after the takeover; it was not shown.

**Tests.** `TestBatchLeavesTheLivenessLaneOnlyWhilePutsAreSlow`, which required the return to that lane before, `TestLeaseIsRenewedDuringSlowPutsOfLargeBatches` and `TestLeaseExpiresIfLargePutsNeverFinish`.
