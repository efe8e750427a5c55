# Bug 124: the repair of one record hid the rest of a deleted file

**Found by** an independent model, trying to break the fixes of the second copy.

**How it showed.** Extent files that were not open were deleted. The probe repaired one record each second, the status stayed healthy across a restart, and 64 of 300 objects were unreadable once the partner stopped.

**Cause.** Only the records that a read had touched were marked. Their repair created a sparse file, whose size hid the others from the check at the next start.

**Fix.** A repair first compares the replica's records with the sizes of its files, and saves the result in the catalog. That covers truncated files, and the volume's other extents.

**Test.** `TestRepairOfOneRecordFindsTheRestOfADeletedFile` in internal/storage.

**Cost.** One listing of a directory for each repair. A deleted file that is not open is still found only by a read of its volume, the probe, the scrub or a restart, like any corruption.
