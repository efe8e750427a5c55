# Bug 1500: the replacement of a storage server evicted a sixth of a cache (fixed)

**Found by** an independent model, on processes. No release has it: it came with the fix of [bug 1372](bug-1372-cache-never-yields.md).

**How it showed.** Three storage servers were 80% full. A fourth was added and one was drained, and 365 of 2,112 cached objects were evicted, although no client wrote.

**Cause.** An empty host's space counted only up to the free space of the others, since a write needs two hosts. But a move writes one copy, and can use all of it.
The drain also fills the old servers, which rebalancing undoes within seconds.

**Fix.** While replicas move, and for 30 s after a move or a change of the servers, the expected size pairs the hosts' whole sizes, and not their free space. The certain size is unchanged, so no cache grows into that space.

| Option | Why it lost |
|---|---|
| Count the empty host only for the replicas that the drain may move there | Built. 288 objects were still evicted, once the drain had filled the old servers |
| Always pair the whole sizes | Rebalancing stops at 85% of the mean, and gives up no zone, so writes could be refused beside a cache again |

**Cost.** A shortage that follows only from the hosts' unequal use causes no eviction until 30 s after the last move, or the start of a planner.

**Test.** `TestCacheOnDisksWithSpaceIsNotEvicted`.
