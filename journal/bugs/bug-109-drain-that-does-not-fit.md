# Bug 109: a drain that could not fit stopped all writes

**Found by** an independent model, testing the operator's tools.

**How it showed.** One of three servers was drained although its volumes did not fit on the others. Within 2 s those were full, every PUT got 507, and the drain never ended.

**Cause.** The command counted hosts and not space, and the controller gave a drain the clients' last free space.

**Fix.** The command refuses a working server whose volumes exceed the free space of the others. The controller starts no copy for a drain while, by the estimate that repair uses, the remaining ones would fill a host.
That covers a drain that stops fitting later, and one whose volumes cannot use the free space because of their other copy's host. The progress of the drain gives the reason.
A first estimate took no volume for larger than its capacity, and failed on real processes: fast writers exceed that before a volume is sealed.

**Test.** `TestDrainThatDoesNotFitLeavesTheFreeSpaceToClients` in internal/simulation, and `TestDrainNeedsFreeSpaceOnTheOtherServers` in internal/node/admin.

**Cost.** A drain that would fit only after collection has freed garbage is refused until then.
