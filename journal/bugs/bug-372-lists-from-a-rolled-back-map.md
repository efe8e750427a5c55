# Bug 372: `tenure key list` answered from a rolled-back map

**Found by** a model reading the fix of [bug 171](bug-171-start-before-the-witnesses.md), and then shown on real processes.

**How it showed.** An access key was created, and the backend returned to earlier snapshots. While the metadata servers waited, `tenure key list` omitted the key, and exited with 0.

**Cause.** The command read the map with a new client, which has no observations.

**Fix.** It first runs the check of a starting metadata server (R32).

**The same mistake elsewhere.** The commands that list a setting of every bucket now do so too. An independent model found that `tenure locate` still called a later bucket absent, so that answer now needs the check. `tenure status` must work on a rolled-back backend, and reports the rollback.

**Test.** `TestListCommandsUseNoRolledBackMap` runs real processes, and fails without the fix.

**Cost.** These commands call each storage server, and take 500 ms longer if one is silent. They fail while no metadata server runs and most witnesses are down.
