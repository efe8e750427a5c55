# Bug 1770: a restore took other bytes with the archived MD5 for identical

**Found by** an independent model, on processes, while testing the fix of [bug 1314](bug-1314-stale-if-match-with-an-md5-collision.md).

**How it showed.** A key of the target had bytes that were crafted to share the archived version's MD5. `tenure backup restore` counted it as identical and kept it, also with `--overwrite`.
It showed with `--to-bucket`. In the same bucket such bytes get an opaque ETag, but only for two hours after the archived version has ended.

**Cause.** The restore compared the size, the headers and the ETag, and not the content digest.

**Fix.** Two known content digests that differ mean different bytes. Comparing the bytes of every key lost, since each resumed restore would read all that it had done.

**Cost.** None. If either version is from before cluster version 13, it has no digest, and the ETag still decides.

**Test.** `TestRestoreDistinguishesBodiesWithOneMD5` fails without the fix.
