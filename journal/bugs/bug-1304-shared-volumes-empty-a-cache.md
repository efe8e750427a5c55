# Bug 1304: a small deficit evicted all of a cache that had been an ordinary bucket

**Found by** an independent model.

**How it showed.** At a deficit of 1.5% of the disks, 5 MiB were evicted every 10 s until the cache was empty. The disks stayed 88% full.

**Cause.** Its volumes stayed 80% live with another bucket's objects, so nothing collected them, and every round found the same deficit.

**Fix.** Owners report which volumes hold cached objects. Once caches have left a volume, its garbage counts against the deficit, and the planner relocates it while space is needed.
In the simulation, a deficit of 1.5% now evicts 1.6% of the space, and not 15.6%. See [full-cache-disks.md](../full-cache-disks.md).

**Cost.** The other bucket's objects in those volumes are copied once. The report has a new field, so the fix applies from cluster version 13.

**Test.** `TestCacheInSharedVolumesLosesOnlyTheDeficit`.
