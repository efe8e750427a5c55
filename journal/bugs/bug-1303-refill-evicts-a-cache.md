# Bug 1303: the replacement of a disk evicted most of a cache

**Found by** an independent model.

**How it showed.** One of three storage servers restarted on an empty disk at 76% use, and 247 of 320 cached objects were evicted.

**Cause.** The server reserves the space for what it has yet to fetch, so its used and free bytes lacked that. The planner subtracted the same volumes again.

**Fix.** A server's space includes that reserve, and its free space never counts as less than it reports. The latter covers a server that is still loading its replicas. See [full-cache-disks.md](../full-cache-disks.md).

**Test.** `TestCacheOnDisksWithSpaceIsNotEvicted`.
