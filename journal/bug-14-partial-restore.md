# Bug 14: storage servers that were restored before the backend deleted the restored volumes

**Found by** an independent model, testing the operator's tools.

**How it showed.** All objects were deleted by mistake and collected. The storage directories were restored, and the nodes ran for 20 s before the backend's were too. The storage servers joined and deleted every restored volume, in 7 of 7 runs.

**Cause.** A rolled-back disk took a new ID at once, and was then deferred only while a listed volume needed it. The current map listed none of its volumes.

**Fix.** R32. Such a disk changes nothing, not even its identity, until the controller permits it. That requires every storage server of the other hosts to run on its registered disk, or to be declared lost.
So one rolled-back host still rejoins by itself, and two wait for each other, in whichever order they start. The completed restore needs no flag.

A grace period would let a timer decide a deletion. A majority of running servers would admit the first of two restored hosts in a cluster of five.

**Test.** `TestRolledBackDisksWaitUnchangedUnlessTheyShareAHost`, and `TestRestoreWhoseStorageServersStartFirstLosesNothing` on real processes.

**Cost.** A rolled-back disk also waits for a server that is merely down. The status names that server.

**Limits.** A disk counts as rolled back only if it is the one that the map lists, and predates its server's last start. So the copy of a disk that was replaced or drained after the backup still joins, and deletes its volumes. Their other copies wait.
