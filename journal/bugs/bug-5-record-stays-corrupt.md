# Bug 5: a record that stayed corrupt was declared lost on both replicas

**Found by** an independent model, testing storage servers under disk faults.

**How it showed.** With one bit of a disk stuck, the server logged a loss in both copies although its partner's was good. The status was healthy, and the partner was safe to stop.

**Cause.** A repair ended once it had asked every source, whether or not it had fetched the record, and it cleared the mark of damage.

**Fix.** A record leaves the damaged set only when a read has verified it (R33). A replica that does not retain a rewritten record seals itself, and moves after `repair_delay`. If no server can take it, its volume is collected.

**Test.** `TestUnrepairableReplicaWithoutATargetIsCollected` and `TestSecondCopyReturnsAfterEachFault` in internal/simulation.

**Cost.** One read after each rewrite of a damaged record.
