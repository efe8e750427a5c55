# Bug 271: a backend drain hid a rollback from the witnesses

**Found by** a model reading the code for the remainder of bug 15, and then shown on real processes.

**How it showed.** All backend disks returned to recent snapshots, and a backend server was drained before any metadata server had started. The metadata server then started, and a second create of an acknowledged key won.

**Cause.** The witnesses' observations name a replica set, and are disregarded once its slots have moved, since a move copies every write. That holds only if the source had them.

**Fix.** R32. Before a backend server first lets a slot be copied from it, it reads the witnesses as a starting metadata server does. It refuses while its lineage lacks an observation whose loss has not been accepted.
Passing the source's lineage on with the slots was rejected: it needs a synced write while each slot is unavailable, and grows with every set that ever existed.

**Test.** `TestRollbackIsNoticedAfterABackendDrain` on real processes.

**Cost.** The first move after a server's start waits for one read of the map and of the witnesses. While no metadata server runs and most witnesses are down, slots stay on a server that has restarted.
