# Bug 159: a refused storage disk could still keep every metadata server from starting

**Found by** one failure of `TestStorageDiskThatMissedARestoreStopsNoMetadataServer`, on real processes.

**How it showed.** As bug 132: a disk that had missed a restore was refused, and the next metadata server to start reported a rollback of the backend.

**Cause.** The controller refuses the term in the disk's identity, but the observations were judged by the term in their own file. The two files are saved at different times, so a stop soon after an election leaves different terms.

**Fix.** R32. A witness also replies with the position in its identity, and is disregarded if the map contradicts either one. Gateways use the same check.

**Test.** `TestRefusedDiskIsNoWitnessWhateverTheTermOfItsRecord`.

**Cost.** One field of a witness's record.
