# Bug 48: one storage server's `identity.json` kept every metadata server from starting

**Found by** an independent model, testing disk faults.

**How it showed.** One bit of `map_version` flipped on one storage disk, or its disk of an earlier creation was mounted. No metadata server started, and they advised a restore or `--accept-loss`.

**Cause.** The check for a rollback trusted the highest version of any storage disk. It did not compare creations, and the file had no checksum. Only a controller could refuse the disk, and none could start.

**Fix.** `identity.json` has a checksum, and a node exits on a file that fails it. The versions of other creations are ignored. Disks of another creation or history stop the start only while they are most of those that answer, since the backend is then the likelier mistake.

**Test.** `TestNoFlippedBitChangesWhatTheDiskRecords` flips each bit of the file. `TestMetadataServerStartsUnlessItsWitnessesContradictTheBackend` has 14 combinations of disks.

**Cost.** The first metadata server reads the map once more. A file of format 3 has no checksum until its first start with this release.
