# Bug 198: the migration silently dropped an `Expires` that is no date

**Found by** the new test of [bug 117](bug-117-migration-of-unusual-headers.md).

**How it showed.** The copy had no `Expires`, and the last step printed "The copy is complete."

**Cause.** botocore removes that header from a response if it cannot parse it, so neither the copy nor the check saw it. It changes no other stored header.

**Fix.** The script takes the value from `ExpiresString`, where botocore keeps it.

**Test.** `TestMigrationCopiesEveryByteOfAHeader` reads the copies without botocore. It failed on `Expires` before the fix.

**Cost.** None.
