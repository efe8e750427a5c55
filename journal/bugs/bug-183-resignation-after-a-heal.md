# Bug 183: a controller resigned when a cut healed

**Found by** the simulation: `TestDrainedControllerYieldsToAServerThatWasCutOff` failed for 2 of 40 other seeds.

**How it showed.** Just after a cut between two metadata servers had healed, the controller resigned as if it were cut off, and the cluster had none for 2 s.

**Cause.** A controller resigns if most members answer it and report that they cannot call it. After a heal, a member reports that until its own probe, which was lost in the cut, has timed out.

**Fix.** Such a report counts only once the member has answered for longer than a probe's timeout and two ticks. A controller that only inbound traffic fails to reach has no failed probe, and resigns as soon as before.

**Test.** `TestControllerKeepsItsRoleWhenACutHeals`, with 40 seeds. It failed at the sixth before the fix.

**Cost.** A cut that heals in only one direction is recognized 1.5 s later.
