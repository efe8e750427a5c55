# Bug 1319: orderly restarts made a cache forget earlier reads

**Found by** an independent model.

**How it showed.** After eight rolling restarts, 100 of 100 objects that had been read once were evicted, while newer ones that were never read stayed.

**Cause.** Each new owner marks the objects that are read often once more. At twice the objects' count, the oldest files of marks were deleted whole, with the only marks of other objects.

**Fix.** At that limit, the owner rewrites the shard's files without the marks that are repeated, of an earlier version, or below the cutoff. It drops distinct marks only beyond three quarters of the limit, and counts them.
That needs the marks of as many deleted objects as half of those that exist. A merge by write time would hold all files in memory; this holds one, and a hash for each key.

**Cost.** A compaction reads all of a shard's marks for one cache, and delays that server's refreshes meanwhile. The same find's pause of an owner is [bug 1445](bug-1445-paused-owner-forgets-reads.md).

**Test.** `TestOrderlyRestartsForgetNoRead`.
