# Bug 1310: writes that were answered unprotected are lost in a rollback, with every witness intact (open)

**Found by** an independent model, testing suspected losses on real processes.

**How it shows.** The storage servers and one backend server stall for under a second, while deletes and creates of empty objects are acknowledged. After a power loss the other two backend disks start on snapshots.
The status is healthy, the deleted keys exist, and the created ones can be created again.

**Cause.** `releaseBatches` sends a batch's answers once its copy and one round have failed. Seals, and the creation and deletion of buckets, also continue after a failed round.

**Why it is open.** Holding those answers needs a second list of witnesses and a change of the lease, or it breaks P5. [The design](../unprotected-answers.md) has the options, a model, and the proof that some start or write must then wait longer than today. It is not built.

**What holds.** A rollback of one disk loses nothing. `tenure_metadata_unprotected_answers_total` counts such answers, seals and changes.

**Test.** `TestDeleteDuringAStallOfAllWitnessesIsRefusedOrOutlastsARollback` is marked as expected to fail.
