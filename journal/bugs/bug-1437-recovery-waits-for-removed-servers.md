# Bug 1437: a recovered cluster waits for storage servers that were removed (open)

**Found by** an independent model, on processes of c647f681.

The backend snapshots preceded the drain and removal of most storage servers. After `tenure recover`, which named none as absent, no metadata server started, because the removed servers were its witnesses. After `tenure witness waive`, whose statement about the disks is false here, every object still got 503. All were readable after `tenure drain --lost` for the removed servers.

**Cause.** `Draft.AcceptLoss` keeps the old map's storage servers as witnesses and as replicas, and `Draft.AdoptVolumes` skips the volumes that this map already lists.

**Test.** `TestRecoveryWaitsForNoRemovedStorageServer` is expected to fail.
