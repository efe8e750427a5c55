# Bug 14: storage servers that were restored before the backend deleted the restored volumes

**Found by** an independent model, testing the operator's tools.

**How it showed.** All objects were deleted by mistake and collected. The storage directories were restored, and the nodes ran for 20 s before the backend's were too. The storage servers joined and deleted every restored volume, in 7 of 7 runs.

**Cause.** A rolled-back disk took a new ID at once, and was then deferred only while a listed volume needed it. The current map listed none of its volumes.

**Fix.** R32. Such a disk changes nothing, not even its identity, until the controller permits it. That requires every storage server of the other hosts to run on its registered disk, or to be declared lost.
So one rolled-back host still rejoins by itself, and two wait for each other, in whichever order they start. The servers are asked anew, since a first version trusted polls from before the restore. The completed restore needs no flag.

A grace period would let a timer decide a deletion. A majority of running servers would admit the first of two restored hosts in a cluster of five.

**Test.** `TestRolledBackDisksWaitUnchangedUnlessTheyShareAHost`, and `TestRestoreWhoseStorageServersStartFirstLosesNothing` on real processes.

**Cost.** A rolled-back disk also waits for a server that is merely down. The status names that server.

**Removed and twice-replaced disks.** A first fix knew only a server's present and previous disk, so the copy of any earlier one still joined and deleted its volumes. The map now keeps the last 1,024 such disks, each with a version that it had recorded,
and an older copy waits like any other (`TestRestoredDisksOfDrainedServersWaitUnchanged`). Making every unknown disk wait was rejected: the same state arises when the last copy of a volume returns while its partner is down.

**Limit.** A disk that left the map before format 5, or more than 1,024 disks ago, is unknown.
