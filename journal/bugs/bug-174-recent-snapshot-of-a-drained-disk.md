# Bug 174: a recent snapshot of a drained server's disk deleted its restored volumes

**Found by** `TestRestoredDisksOfDrainedServersWaitUnchanged`, when the fix of bug 173 changed what its seeds do. It was not reproduced on real processes.

**How it showed.** A server was drained and stopped within a second of a snapshot of its disk. That snapshot was restored before the backend's disks, and the server joined and deleted its volumes, as in bug 14.

**Cause.** The map remembered the last version that the removed disk had reported. A disk records its version only about every 10 s, so the snapshot had the same one.

**Fix.** R32. The map remembers the version of the removal instead, so every copy of that disk counts as rolled back. A server that was declared lost is excepted, since its disk may return with the last copy of a volume.

**Test.** The one above, unchanged.

**Cost.** A removed server that starts on its old directory waits while a storage server of another host is down, and takes a new disk ID.
