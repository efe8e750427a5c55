# Bug 1590: a recovery gives up objects whose disks are only absent

**Found by** an independent model, on processes of ad490e25. No release had it.

The backend snapshots preceded the drain and removal of two storage servers. `tenure recover --absent` named the two that had taken over their replicas. A cache deleted all 60 objects before those disks returned intact. It did so too if the recovering host's file lacked the two holders. With c647f681, the reads wait.

**Cause.** The fix of [bug 1437](bug-1437-recovery-waits-for-removed-servers.md) declared lost each storage server that the configuration lacks. Its volumes were then marked as lost, although the operator had given up no disk that holds them.

**Fix.** `Draft.AdoptStorageServers` treats such a server as absent. It also drained it, until [bug 1621](bug-1621-recovery-drain-evicts-a-cache.md). Declaring it lost once each of its volumes has a remaining holder lost, since that copy may be partial ([bug 1541](bug-1541-recovery-forgets-the-source-of-a-repair.md)).

**Cost.** If both servers of a volume were removed, the map lists only one holder until collection has moved the objects. Objects whose volume no disk has wait for `tenure drain --lost`, as with c647f681.

**Test.** `TestAcceptedLossRecordsTheHoldersOfAMovedVolume`. It expected removed servers to be declared lost and dropped from their volumes, which was this bug.
