# Bug 1512: a return to an archive reset `--keep` until the finalization (fixed)

**Found by** an independent model, as a remainder of [bug 1336](bug-1336-omitted-backup-settings-reset.md). At cluster version 12, a return to an archive of 90 days set 30 days without a question.

**Cause.** The command took an archive for new unless the metadata server's reply had a policy, and that field needs cluster version 13.

**Fix.** An archive is new only if its ID is the nonce that the command has sent. Any other that the map does not name needs `--keep`, even if it has no restore point yet.

**Test.** `TestReturnToAnArchiveNeedsItsPeriodBeforeTheFinalization`.
