# Bug 36: a backend drain or its cancellation reported a wrong result

**Found by** two independent models, testing the operator's tools and disk faults.

**How it showed.** While slots moved, about one `drain --cancel` in 18 printed "back in service", and the server was drained all the same. About one `drain` in 27 failed with "was canceled" while it ran.

**Causes.**

1. `handleDrain` took `ownVersion == next.Version` for proof that its proposal had won. The same coordinator's moves compete for that version, and set the same variable.
2. A server acknowledges a drain when the layout is committed, and reports that layout only once it has stored it. The command took the older layout for a cancellation.

**Fix.** `handleDrain` checks the committed layout itself, and returns it. The command's status starts from that layout, and takes only newer ones from the servers.

**Same mistake elsewhere.** The drains of metadata and storage servers return only after the caller's map has the change, and their status comes from the controller that committed it.
`takeStep` also reads `ownVersion`, but only to choose a delay.

**Tests.** `TestAcknowledgedDrainOrCancellationIsInTheLayout` (400 simulated requests while slots move) and `TestStatusShowsADrainBeforeTheServersReportIt`. Both failed before the fix.

**Cost.** The reply of `backend.drain` is a layout, in protocol 4.
