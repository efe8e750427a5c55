# Bug 402: writes under a quota stopped while metadata servers kept restarting

**Found by** an independent model, testing the core.

**How it showed.** One of three metadata servers was killed and started every 0.9 s, in turn. Writes to a nearly empty bucket with a quota waited until that ended, for about 30 s. Other writes waited at most 3.5 s.

**Cause.** A new process holds such writes until it has totals, and a new controller has none until every shard is reported. The count of an opened shard, its report and the next request for totals each waited for a timer of 1 s, which no controller outlasted.

**Fix.** A shard is counted once it is served. That count, a new controller and a write that waits for totals each start a report.
On real processes, the longest wait fell from 29.6 s in one run to 1.0 and 0.8 s in two.

Passing the owners' estimates to a new controller was rejected. Each restart would lose its server's growth from them, so the overshoot would have no bound.

**Test.** `TestNewControllerGetsTheSizesOfOpenedShardsAtOnce` fails without the fix.

**Cost.** A server lists its shards every 50 ms while one is opening. While its writes wait for totals, it sends up to ten reports each second.
