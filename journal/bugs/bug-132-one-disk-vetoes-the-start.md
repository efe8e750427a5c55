# Bug 132: one storage disk that had missed a restore kept every metadata server from starting

**Found by** an independent model, attacking the fixes of bugs 10 to 15.

**How it showed.** A backup was restored while one storage machine was down. Its disk returned, and waited as documented. After the next restart of the metadata servers none started, and the reason blamed a healthy backend server.

**Cause.** A starting metadata server adopted that disk's observations of the backend, which were new with the fix of bug 15. A disk whose version was above the map's also vetoed the start by itself, as it had in `7f9a478`.

**Fix.** A witness saves its map position with its observations, and they are ignored if the map contradicts that. A position that is ahead of the map counts as contradicted if its term has ended in the map,
or if the map lists it among the terms whose disks a controller has refused. Letting a majority overrule a disk that is ahead was rejected: after a real rollback, the only disk that shows it may be a minority.

**Test.** `TestStorageDiskThatMissedARestoreStopsNoMetadataServer` on real processes, and five more cases of `TestMetadataServerStartsUnlessItsWitnessesContradictTheBackend`.

**Limit.** If such a disk first returns while no metadata server runs, it cannot be told from a rollback of the backend. The reason names its server, which must then be stopped.
