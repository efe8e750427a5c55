# Bug 4: a full server never repaired a corrupt record

**Found by** an independent model, testing storage servers under disk faults.

**How it showed.** On a server without free space, a corrupt record was still damaged after 70 s of `tenure fsck`.

**Cause.** Every write was charged to the free space of clients, even one that overwrote a record.

**Fix.** A transfer is charged only for the records that the replica does not list yet. The damaged ones count as used, so clients cannot take the space of a deleted file either.

**Test.** `TestFullServerRepairsACorruptRecord` in internal/simulation.

**Cost.** None.
