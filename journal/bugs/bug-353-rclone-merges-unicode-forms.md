# Bug 353: the manual's rclone commands omitted one of two names with the same Unicode normal form

**Found by** an independent model, testing the clients.

**How it showed.** A tree had `café` with a composed and with a decomposed `é`. The upload, its check and the mirror each exited with 0, and handled one of the two.

**Cause.** rclone normalizes names before it compares them, and ignores a duplicate. The store keeps both keys.

**Fix.** The manual's settings include `RCLONE_NO_UNICODE_NORMALIZATION=true`.

**Test.** `TestSnippetsKeepNamesThatDifferOnlyInUnicodeNormalization` fails without the setting. It also covers the other mirror command.
