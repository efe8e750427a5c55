# Bug 941: a repeated `tenure backup start` shortened the period of an archive (fixed)

**Found by** reading the code. No release had it.

**Cause.** The command replaces all settings, and it is the way to change the archive's key or to resume after a stop. Without `--keep` it set 30 days, so pruning then deleted two thirds of an archive of 90 days.

**Fix.** Without that flag, a continued archive keeps a period that is longer than the default. The other settings still return to their defaults, since that deletes nothing.

**Test.** `TestOnlyTheFlagShortensThePeriodOfAnArchive`.
