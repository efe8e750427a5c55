# Bug 1437: a recovered cluster waits for storage servers that were removed

**Found by** an independent model, on processes of c647f681.

The backend snapshots preceded the drain and removal of most storage servers. After `tenure recover`, which named none as absent, no metadata server started, because the removed servers were its witnesses. After `tenure witness waive`, whose statement about the disks is false here, every object still got 503. All were readable after `tenure drain --lost` for the removed servers.

**Cause.** `Draft.AcceptLoss` keeps the old map's storage servers as witnesses and as replicas, and `Draft.AdoptVolumes` skips the volumes that this map already lists.

**Fix.** As for [bug 1439](bug-1439-moved-volumes-are-marked-as-lost.md), the map lists the holders. It also drains each storage server that the configuration lacks, which is then no witness. Declaring it lost was [bug 1590](bug-1590-recovery-declares-unconfigured-servers-lost.md). Dropping it from the map lost, since collected volumes still refer to it.

**Cost.** It needs cluster version 13. Objects whose volumes were collected before the removal wait for `tenure drain --lost`.

**Test.** `TestRecoveryWaitsForNoRemovedStorageServer`, which now reads the moved object.
