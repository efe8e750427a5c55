# Bug 1341: `backup verify` passed on an archive that was unmounted meanwhile (fixed)

**Found by** an independent model. The command exited with 0, and skipped the damaged restore points without a word.

**Cause.** An absent point counted as expired, and an empty mount point makes every file absent.

**Fix.** A point counts as expired only if the archive lists a later one, since pruning never deletes the newest. Restores use the same test. `verify` prints the number of expired points.

**Test.** `TestUnmountedArchiveFailsTheVerification`.
