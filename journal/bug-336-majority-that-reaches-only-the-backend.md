# Bug 336: shards leave a majority that reaches only the backend too late (open)

**Found by** a model, in the simulator, while fixing [bug 301](bug-301-every-controller-resigns.md). On real processes, an independent model showed a related case: three metadata servers accepted calls only from gateways, and then one from nobody. Writes stopped for 13 to 20 s in 5 of 5 runs.

**How it shows.** Two of three metadata servers lose every link except those to the backend. Their keys are unavailable for longer than the 10 s of P5, whose assumptions hold. Nothing is lost.

**Cause.** Both renew their leases. The third server reaches a minority of the members, so it resigns, and seals none for failed probes. It marks them as isolated once it is elected again, but their reports of released shards cannot reach it.

**What narrowed it.** Since [bug 331](bug-331-cut-off-controller-after-a-partial-heal.md) the role moves every 6 s, so each of them can record its releases in a term of its own.
The outage was over 60 s in 3 of 3 seeds before, and is 15 to 29 s in 30 seeds.

**Why it is open.** The third server would have to seal a majority. A cut-off server with a gateway on its own host has the same evidence, and bug 331 showed the result: the sealed servers cannot join again, and the outage has no limit.
Heartbeats from most storage servers could tell the two cases apart. That has not been tried.

**Test.** `TestShardsLeaveAMajorityThatReachesOnlyTheBackend` is expected to fail the limit of 10 s, and requires recovery within a minute.
