# Bug 117: the migration cannot copy a header with a Unicode space or invalid UTF-8 (open)

**Found by** an independent model, testing the fix of [bug 21](bug-21-migration-omits-keys.md).

**How it shows.** `copy_bucket.py sync` fails with `SignatureDoesNotMatch` for a header that holds U+00A0, U+202F or U+3000, and with `UnicodeDecodeError` for a Latin-1 one. It names the key, so nothing is missed silently.

**Cause.** The script passes header values to botocore as text. Its signer probably collapses Unicode spaces too, while the value is sent unchanged. That was not confirmed.

**Attempts.** None yet. A fix needs a signer that works on bytes.

**Test.** `TestMigrationCopiesAHeaderWithAUnicodeSpace` is expected to fail.
