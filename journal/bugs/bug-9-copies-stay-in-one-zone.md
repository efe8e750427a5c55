# Bug 9: both copies stayed in one zone after an outage

**Found by** an independent model, testing storage servers under disk faults.

**How it showed.** A zone was down for longer than `repair_delay`. 40 s after its return, 53 of 150 sampled objects had both copies in the other zone, and the status had no problem.

**Cause.** The controller had no reason to move a replica for its zone. The rebalance only avoided making it worse.

**Fix.** A sealed volume in one zone moves a replica to a server of another zone that is less than 80% full, and counts as a pending copy until then. An open one that holds data is sealed first, once it is `repair_delay` old. The status warns of those that cannot move.

**Test.** `TestCopiesReturnToAZoneAfterItsOutage` in internal/controller.

**Cost.** The return of a zone copies every volume that was repaired or written without it.
