# Bug 501: a server that pauses before its witnesses' round acknowledges a lost write (fixed)

**Found by** a model of the commit path, and then shown in the simulation for an owner and for the controller.

**How it showed.** An owner put the batch of a delete, found no fence, and paused before any witness had its round. All backend disks returned to snapshots from just before.
No disk contradicted them, so a successor sealed the log and served the key. The owner resumed, finished its round, and acknowledged the delete. The controller did the same with a new bucket.

**Cause.** The order was put, fence get, round, answer. A round only warns those who check the backend after it, and nothing told the owner that somebody had checked before.

**Fix.** The order is put, round, fence get, answer (R4). That get comes either from boots that hold the batch, in which case every later boot is checked against the round, or it fails.
The controller lists the ballots after its round. [Log copies](../log-copies.md) keep this order.

**Tests.** `spec/witness.pml`, and `TestServerThatPausesBeforeItsWitnessesAnswerAcknowledgesNoLostCommit`, whose two cases failed before the fix and have one mutant each.
