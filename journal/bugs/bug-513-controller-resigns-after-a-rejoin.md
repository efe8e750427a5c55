# Bug 513: a controller resigned when a member joined again just after a cut had healed

**Found by** `TestControllerKeepsItsRoleWhenACutHeals`, in seed 25, after an unrelated change had shifted its timing. Before that change it failed in 3 of 600 seeds. Nothing was lost; the cost was one election.

**Cause.** For a while after a heal, a member still reports that it cannot call the controller, and the controller ignores that report after a failed probe.
A member that was sealed during the cut joins as a new incarnation, whose probes have never failed. Its stale report counted, and a sole other member is a majority.

**Fix.** A join counts as a recovery. All 600 seeds pass.
