# Bug 106: an orderly stop of metadata servers discarded cache hits

**Found by** an independent model, testing the core.

**How it showed.** After SIGTERM of all metadata servers, 73 to 80 of 100 objects that had just been read were evicted. A rolling restart lost up to 21.

**Cause.** Marks were stored only if a round of the refresher saw their shard leave before the process exited. Without a successor no shard leaves.

**Fix.** After its handover, a stopping server stores every mark that it holds, including the due ones, and waits up to 3 s for that.

**Test.** `TestMarksSurviveAnOrderlyStopOfEveryOwner`. It had 8 misses before.

**Cost.** One put for each shard and cache at a stop.
