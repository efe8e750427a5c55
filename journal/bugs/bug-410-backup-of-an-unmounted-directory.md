# Bug 410: a backup succeeded without the data of an unmounted directory

**Found by** an independent model, as a lead from testing the operator's tools.

**How it showed.** With an empty directory in place of a storage server's, step 4 of the backup exited with 0 and wrote valid checksums. A snapshot of `DATA_ROOT` has such a directory for each nested mount.

**Cause.** The step archived whatever `DATA_ROOT` held, and nothing said what it should hold.

**Fix.** The operator lists the host's data directories in `DATA_DIRS`, and the step fails unless each has an `identity.json`.
A check of the directories that exist was rejected: an unmounted `DATA_ROOT` looks like that of a host with only gateways.

**Test.** `TestBackupRefusesAnUnmountedDataDirectory`. On a real cluster's directories the step now fails and names the file, and a complete backup restores every key.

**Cost.** One more variable. Scripts that were copied from the manual need the new line.
