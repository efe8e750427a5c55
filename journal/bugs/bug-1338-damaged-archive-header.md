# Bug 1338: one flipped bit in `header` blocked every restore (fixed)

**Found by** an independent model. Every restore failed, and `backup start` refused the archive, although all restore points were intact.

**Cause.** The header had no copy, and every reader and writer required it.

**Fix.** A reader warns, and uses the copy under `owners/`. An archive from before cluster version 13 has none. The reader then takes the creation ID from the oldest and the newest point, which must agree, and says that it cannot check the secret. `verify` still fails.
The running backup, and `backup start`, store the header again if the archive has restore points and either the cluster's own copy or the point that its map names. So an empty mount point is never claimed.
A damaged file under `runs/` still refuses a cluster's restore, since its keys are unknown. `backup restore` returns the rest.

**Test.** `TestDamagedHeaderCostsNoRestorePoint` and `TestHeaderIsRepairedOnlyBesideTheClustersOwnPoint`.
