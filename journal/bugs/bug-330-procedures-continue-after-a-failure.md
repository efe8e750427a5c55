# Bug 330: the manual's backup wrote a valid checksum for an incomplete archive

**Found by** an independent model, reading the backup procedure.

**How it showed.** With a data directory that links to an absent disk, `tar` printed an error, and step 4 of the backup still exited with 0. The restore's check of the checksums would accept that archive.
The procedures that remove a storage or backend server had the same mistake: they stopped the server after a refused or failed drain.

**Cause.** The commands were on separate lines. The backup's test ran them under `bash -e`, which an operator's shell lacks.

**Fix.** Each command runs only if the previous one succeeded. In the other snippets of the operator's pages, no command destroys or approves anything after a failed one.

**Tests.** `TestIncompleteBackupFailsAndDoesNotVerify` and `TestManualStopsOnlyADrainedServer` run the snippets without `-e`. Both failed before the fix.

**Cost.** None.
