# Bug 3: three kinds of failure started no repair

**Found by** an independent model, testing storage servers under disk faults, and a second that followed its leads.

**How it showed.** A server that started on an unreadable disk, a replica whose directory could not be listed, and a server in a crash loop each left a third to two thirds of 200 objects with one copy, with no copy pending.

**Cause.** The controller knew only servers that were down or had failed a probe, and the probe started after the first listing. An incomplete replica moved only beside a complete one, and its partner could not catch up from it. Each new process reset `repair_delay`.

**Fix.** The first listing counts as a probe, and a server that is not ready counts as failed. Its failures add up, by name, until it has worked for `repair_delay` without one.
A replica reports when its own disk fails its tasks. It then moves like one on a failed disk, as a partial copy if need be (R27). If no server can take it, its volume is condemned, and collection rewrites the objects.

**Test.** `TestSecondCopyReturnsAfterEachFault`, `TestServerInACrashLoopIsRepaired` and `TestSecondCopyUnderRandomDiskFaults` in internal/simulation.

**Cost.** A server that restarts again within `repair_delay` has only the rest of the delay. A new controller still starts counting at zero.
