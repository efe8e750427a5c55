# Bug 165: other work could postpone a repair without limit

**Found by** a model, reading the fix of bug 125.

**How it showed.** In the simulator, 20 damaged replicas whose partner was silent, or had a stalled disk, kept an older one from its repair, although its own partner worked. And no repair of a replica started while reads kept finding more damage in it.

**Cause.** Tasks started newest first, so replicas whose calls timed out took the four slots again as soon as their pauses ended. Catch-up and handover had the same order. A save of the catalog always preceded a repair, and each read that found damage made it due again.

**Fix.** Replicas whose tasks have failed take turns, behind all others. Tasks that involve an unreachable server have four slots of their own. Saves of new damage alternate with a replica's other tasks.

**Test.** `TestFailedPartnerDelaysNoRepairFromAnother` and `TestRepairStartsWhileReadsKeepFindingDamage` in internal/storage. It was not run on real processes.

**Cost.** A partner that answers probes but no reads still delays the others by one timeout of 3 s for every four of its replicas.
