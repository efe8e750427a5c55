# Bug 1358: a present blob with a lifetime was evicted at once

**Found by** an independent model.

**How it showed.** In a cache with `--cache-size` and `--expire-after`, all 20 blobs were gone 0.3 s after a hit, and Bazel failed. A HEAD of `cas/` answered 200 until 0.3 s before a blob expired.

**Cause.** An object with a lifetime gets no refresh, and its owner reported only objects that do as evictable. HEAD returned the lookup unchecked.

**Fix.** The planner publishes `EvictableBefore`, which leaves the newest three quarters of the cache's size: one round evicts at most a quarter. The owner reports an older version with a lifetime as evictable.
The gateway then counts it as missing without a wait, unless half of the minimum age or three hours of it remain. The next build uploads it, which restarts its age. HEAD uses the same `decidePresence`, and GET ignores it.

| Rejected | Why |
|---|---|
| Refresh such objects | One write time dates both expiry and eviction, so a refresh extends the lifetime. A second time changes the index, the usage rows and R22 |
| Evictable below `RefreshBefore` | That leads eviction by at most a 16th of the cache: 1.5 s in the case above. It applies until the upgrade is finalized |
| Missing once the minimum age ends | By default, every blob would miss after 5 minutes |

**Cost.** One field of the map, from cluster version 13. A full cache with a lifetime gives hits from three quarters of its size. An S3 client that sends a HEAD before its GET finds a blob within the margin absent.

**Tests.** `TestObjectWithALifetimeIsEvictableLongBeforeItsEviction`, `TestEvictableBlobWithALifetimeIsMissingWithoutAWait`, `TestHeadPromisesABlobAndGetDoesNot`, and a mutant of R53.
