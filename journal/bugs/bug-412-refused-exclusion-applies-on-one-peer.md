# Bug 412: a refused `tenure exclude` applied on one peer

**Found by** an independent model, as a lead from testing the operator's tools.

**How it showed.** Two backend servers started on old disks while the third was down. The first disk was the newer one, so only the second server knew that its disk was old, and refused the exclusion. The first had already applied it, in 6 of 6 runs on real processes.
When the third server returned, as the error advises, the set caught up on the two old disks in 4 of those runs, against R24. Only the other nodes' checks then kept it from answering.

**Cause.** The command applied the exclusion on one peer after another, and each server in one replica set after another. A peer that has applied it takes a new boot ID. If that exceeds the ID which the third server has recorded, its disk no longer counts as old.

**Fix.** The command first asks every peer with `backend.check_exclusion`, which changes nothing, and requires that none is missing. A server checks all of its sets before it changes one.
A peer can still fail between the two calls. The error then says that some peers may have applied the exclusion.

**Test.** `TestRefusedExclusionAppliesOnNoPeer`. On real processes no peer applied it, and the set waited, in 3 of 3 runs.

**Cost.** One more call for each peer. No message changes, and the command skips the check on a server that lacks the method.
