# Bug 214: nodes follow abandoned backend servers that had replaced all restored ones (open)

**Found by** a model, attacking its own fix of bug 212.

**How it shows.** After a backup, three backend servers are added and the three original ones are drained. The backup is restored, and the added servers start on their old directories before the restored ones have caught up. Nodes that start meanwhile keep the abandoned layout.
On real processes, 60 of 60 GETs then got 503. The restored backend disks keep their slots, and the status names the abandoned servers.

Nodes follow likewise if the restore has missed the oldest backend server, and that forms a replica set with two added ones. That case follows from the code, and was not run.

**Cause.** The added servers are the oldest that have slots in their own layout, so they confirm it. The restored servers revoke that once they run, but a node never returns to a lower version.

**Why it stays.** Until a restored server answers, the start equals an ordinary one after a migration to new servers. Waiting for drained servers that the file still lists would stop every such cluster whose old machines are gone.

**Why no node returns afterwards.** The same disks run if three drained servers start on snapshots by mistake, and then the added servers hold the only copies of acknowledged writes. `TestSnapshotsOfDrainedServersDisplaceNoLayout` is that case, and requires the opposite of this bug's test.
A node that took the lower layout, or exited to forget its own, would drop the observations that expose those snapshots (R32). That trades this outage for a possible wrong answer, so it was rejected without a trial. Only the operator knows which history continues.

**Test.** `TestClientIgnoresAbandonedServersThatHadReplacedAllRestoredOnes` is marked as expected to fail.
