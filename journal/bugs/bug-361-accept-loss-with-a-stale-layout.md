# Bug 361: `--accept-loss` never finished after a backend drain

**Found by** an independent model, testing the fix of bug 350.

**How it showed.** One of five backend servers was drained, and stayed in the configuration. After a rollback, a metadata server with `--accept-loss` waited with "backend-1 is not in replica set".

**Cause.** A client starts with the layout that the configuration implies, and refreshes it after a failed call. The map's slots had not moved, and the calls that accept a loss did not report their failures.

**Fix.** They report them, so the next attempt has the current layout.

**The same mistake elsewhere.** Quorum calls and the queries for space already report failures. `AbandonSets` calls every server, whatever its slots.

**Test.** `TestLossIsAcceptedAfterABackendDrain` runs real processes, and fails without the fix.
