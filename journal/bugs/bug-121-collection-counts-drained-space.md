# Bug 121: collection counted the space of drained servers

**Found by** an independent model, trying to break the fixes of the second copy.

**How it showed.** Two drained servers kept running beside a full store. After deletes, 59 of 71 volumes were condemned at once, relocation used all headroom without emptying one, and writes got 507 with no time limit. The fix of bug 101 caused this.

**Cause.** The planner limits its backlog by the space that relocation can write to. That included drained servers, which no longer get volumes.

**Fix.** Only servers that can get a volume count, for the backlog and for whether space is short.

**Test.** `TestDeletesFreeAFullStoreBesideDrainedServers` in internal/simulation.

**Cost.** None. A backlog that stops fitting after its condemnation still needs more space to end.
