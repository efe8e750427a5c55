# Bug 1445: an owner that loses its shards in a pause withholds its recent reads (partly open)

**Found by** an independent model, as part of bug 1319: with six pauses of 4 s, 15 of 1,361 blobs that were hit once were gone within 10 s.

**Cause.** Marks are stored every 30 s or less often. A paused owner stores them only when it resumes, and meanwhile its successor let the eviction pass their objects. The manual allows that only after a crash.

**Fix.** After a takeover, every owner reports no progress of its refreshes until the sealed server has been a member again for 5 s, or for a minute. It then lists the marks again.
The planner treats that like any late refresh, so the documented overshoot bounds the wait: 10% of the size, or 15 s of writes. The map's history of handoffs names the server, so no format changes.

**Cost.** A crash cannot be told from a pause, so after either a full cache can be that far above its size for up to 65 s. Each takeover adds one backend list for each shard, if there is a cache.

**What remains.** A pause of over a minute, or one that outlasts that overshoot, still acts as a crash. An unbounded wait would let a dead server stop eviction. Two options were not built:

| Option | Obstacle |
|---|---|
| Put each mark in the owner's log before the hit is answered | It is the complete fix. Each first read becomes a synced write, and fails with a full backend. |
| One file of all new marks for each server and second | It still loses the last second, and each successor reads up to 600 files. |

**Tests.** `TestPausedOwnerForgetsNoRead` fails without the fix, and `TestCacheReturnsToItsSizeWithoutACrashedOwner` bounds its cost. `TestOwnerThatIsPausedForMinutesForgetsNoRead` is expected to fail.
