# Bug 1302: a change of a cache's settings evicted up to half of it

**Found by** an independent model.

**How it showed.** After `bucket set --cache-size 1GiB` or a lifecycle rule, 773 of 1,600 objects remained, in a bucket of 200 MiB on disks that were 39% free.

**Cause.** The disk limit is the cache's size plus the surplus. That size came from the dated slots, which a shard omits until it has recounted the cache. A second later the slots were whole, and exceeded the limit.

**Fix.** The size also counts the bytes without a slot, which every report has, including those of `c647f681`. That covers the uploads that a new owner has not scanned too. See [full-cache-disks.md](../full-cache-disks.md).

**Test.** `TestCacheOnDisksWithSpaceIsNotEvicted`.
