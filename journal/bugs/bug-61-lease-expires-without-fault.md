# Bug 61: a lease expired without a fault

**Found by** an audit (`audit.md`), once. Owners had a fifth of a core under a flood, one lost its lease, and three requests took 14 s. That run left no trace, so its cause may have been another.

**How it showed.** It repeats with a CPU quota whose period is long. Owners with 20 ms in each second, under 4,000 flooding clients, lost 4 to 11 leases in 35 or 40 s, although their batches were at most 1.0 s apart and a lease lasts 2 s.
No lease expired with 1% or 2% of a core in periods of 100 ms, which is like the earlier attempts, nor with 5% or 20% in periods of a second.

**Cause.** A batch renews a lease fully only with other evidence that its member runs and reaches the backend, since the put of a dead process can land late. Both ends blamed their own stall on that evidence.

- A member that had just resumed answered that it did not reach the backend, because its last list was a second old. Its batches then counted for nothing.
- An observer's probes timed out while it was stopped. A batch then counted for 375 ms, while the lease aged by 500 ms.
- The outage followed from the expiries. A starved server joined again and got its shards back, until the fix of [bug 185](bug-185-slow-links-to-the-backend.md). If all were starved, each takeover took seconds and was followed by another.

**Fix.** A process that has just missed a tick draws neither conclusion. No lease or limit has changed.

| Throttled owners, of three | Code | Expiries in a run | Longest outage of a key | Runs |
|---|---|---|---|---|
| Two | `7f9a478`, or without the fix of bug 185 | 8 to 11 | 14.1 to 21.7 s | 5 |
| Two | Before this fix | 4 to 8 | 2.6 to 3.3 s | 4 |
| Two | With at least the member's half of it | 0 | 2.1 to 3.8 s | 5 |
| All | Before this fix | 0 to 7 | 2.9 to 20.9 s | 4 |
| All | With only the member's half, for 75 s | 1 to 3 | 2.1 to 20.0 s | 4 |
| All | With this fix, for 50 or 75 s | 0 | 2.2 to 5.8 s | 6 |

**Tests.** `TestThrottledMemberKeepsItsLease` failed before the fix, and `TestThrottledMembersKeepEachOthersLeases` fails without the observer's half. `TestFloodOfOwnersOnOneCoreWithoutAFault` reports the outage on real processes.

**Cost.** A throttled owner keeps its shards unless it is marked as slow, or is the exception among its peers ([bug 1370](bug-1370-repeatedly-paused-owner.md)). A stalled observer gives full credit to the late put of a dead process, which can delay that takeover by a lease.

**A further cost.** An independent model throttled the controller to under 1% of a core, and paused another owner. Requests took 4.3 to 6.3 s, against 1.8 to 2.4 s before the fix. Two such runs on busy cores took 10.3 and 12.1 s.
