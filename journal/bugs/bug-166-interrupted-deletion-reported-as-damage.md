# Bug 166: a crash during a deletion was reported as damage

**Found by** an independent model, which once saw 1,545 missing records logged after a SIGKILL, with no disk fault.

**How it showed.** A server that was killed while it deleted a collected volume logged "stored records are missing or corrupt" at its next start, in 3 of 3 attempts. No object lacked a copy, but the warning suggests a bad disk.

**Cause.** The extents were deleted first, at a limited rate, and the catalog that lists them last.

**Fix.** The catalog is deleted first.

**Test.** `TestInterruptedRemovalLeavesNoCatalogOfDeletedExtents` in internal/storage/filedisk.

**Cost.** After such a crash, the rest of the volume is scanned before it is deleted.
