# Bug 339: a running metadata server uses backend snapshots that are newer than its observations

**Found by** an independent model, following a lead from bug 332.

**How it showed.** All three backend disks are copied, and one write is acknowledged. The backend servers restart at once on the copies, while the other nodes keep running. In 8 of 15 runs on real processes, further writes were acknowledged, and in 7 of those the first key got 404. Mounting the current disks then left every request failing.

**Cause.** A running metadata server learned the observations of the others only from its exchange with the witnesses, once a second. Until then it accepted any boot that held its own, older ones. The witnesses knew of the write, but a commit's exchange returns no observations.

**Fix.** `verifyBoot` runs an exchange before it fetches the lineage of a new boot (R32). The exchange starts after that boot's first reply, and most witnesses have recorded each acknowledged write, so one of those that answer has it. The client only adopts observations earlier than before, and accepts no boot that it would have refused. The same script then acknowledged nothing in 12 of 12 runs, and the current disks served every key without a flag.

**Cost.** One exchange for each metadata server and new backend boot. That boot's replies count later by its duration, at most 500 ms. Requests to verified boots are unchanged.

**Limits.** If the witnesses do not answer within 500 ms, the client continues with what it has, as in bug 15. Gateways do not exchange observations while they run, but they read only the map from the backend.

**Test.** `TestClientAsksTheWitnessesBeforeItUsesANewBoot` in the simulator, and a mutant.
