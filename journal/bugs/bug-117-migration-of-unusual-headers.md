# Bug 117: the migration could not copy a header with a Unicode space or invalid UTF-8

**Found by** an independent model, testing the fix of [bug 21](bug-21-migration-omits-keys.md).

**How it showed.** `copy_bucket.py sync` failed with `SignatureDoesNotMatch` for a header that held U+00A0, U+202F or U+3000, and with `UnicodeDecodeError` for a Latin-1 one. It named the key.

**Cause.** The script passed header values to botocore as text. botocore signs each Unicode space as U+0020 but sends it unchanged, and can send only UTF-8.

**Fix.** The script keeps one character for each byte, and its uploads use a signer that signs and sends those bytes.
The gateway had a similar mistake: it trimmed Unicode spaces from the ends of `Content-Encoding`. It now trims only spaces and tabs.

**Test.** `TestMigrationCopiesEveryByteOfAHeader` puts every valid byte, and several kinds of space, in each stored header. Seven of its objects failed before the fix. It also found [bug 198](bug-198-migration-drops-expires.md).

**Cost.** The signer extends a class of botocore. If a later version changes that class, uploads fail with their keys named.
