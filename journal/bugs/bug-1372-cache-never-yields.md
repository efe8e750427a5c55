# Bug 1372: all writes got 507 for ever beside a cache that did not yield

**Found by** an independent model.

**How it showed.** With storage hosts of 128 and 192 MiB, or after deletes in a cache of small objects, the disks filled and nothing was evicted. A simulation then showed the same during a drain.

**Cause.** The surplus counted space that no write could use: a host's beyond that of all others, a draining server's, and empty volumes that the planner did not find worth a scan.

**Fix.** It is measured by host, without draining servers, and counts only the volumes that the plan frees. A shortage frees an empty volume of a cache whatever its scan costs.
Caches make room for a whole drain, unless it would not fit even without them. See [full-cache-disks.md](../full-cache-disks.md).

**Cost.** A drain can evict a cache, where it used to stay paused.

**Tests.** `TestCacheYieldsBeforeWritesAreRefused` and `TestDrainThatCannotFitEvictsNothing`.
