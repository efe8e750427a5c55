# Bug 810: a cache that filled its disks stopped all writes

**Found by** the run on 256 machines at `b6ca44ba`.

**How it showed.** At 98% of the cache's size no write succeeded for 110 s, and one key had an outage of 92 s. With a third of the cache evicted by hand, the disks filled again.

**Cause.** Eviction followed only the configured size, and a shortage made collection relocate nearly live volumes of the cache. See [full-cache-disks.md](../full-cache-disks.md).

**Fix.** Caches are evicted to keep an eighth of the space free, and a shortage does not lower the threshold for their volumes.

**Test.** `TestCacheThatIsLargerThanItsDisksStaysWritable` in internal/simulation, and `TestShortageCopiesNoNearlyLiveVolumeOfACache` in internal/metadata/collector.

**Cost.** A cache that would have fit into the last eighth is smaller than its size.
