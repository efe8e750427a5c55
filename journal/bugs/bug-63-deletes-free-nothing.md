# Bug 63: without headroom, deleting every object freed nothing

**Found by** an independent model, testing collection and caches.

**How it showed.** Another file, or a lower `disk_quota`, took the headroom. Every object was deleted. 120 s later the volumes still held 107 MB, and every PUT got 507.

**Cause.** An owner reported at least one live byte for each volume of which it had a row. The planner condemns a volume with live bytes only if there is space to move them, so it condemned none.

**Fix.** The report has the true count. A row at 0 is still reported, so it still keeps the volume from being deleted until a scan has dropped it (R22).

**Test.** `TestDeletesFreeAStoreWithoutHeadroom` in internal/simulation. `TestRowWithoutLiveBytesKeepsItsVolume` still covers R22.

**Cost.** None. Without any headroom, a volume that has one live object is freed only after others have made room for it.
