# Bug 321: the manual's s5cmd copy dropped every stored header

**Found by** an independent model, testing the clients.

**How it showed.** `s5cmd cp` within the store exited with 0, and the copies had no Content-Type, Content-Encoding, Cache-Control or user metadata.

**Cause.** s5cmd 2.3 sends `x-amz-metadata-directive: REPLACE` by default.

**Fix.** The snippet has `--metadata-directive COPY`.

**Test.** `TestSnippetsKeepHeadersWithinTheStore`, which failed before. It also covers `s5cmd sync`, `s5cmd mv` and mc. rclone has its own test.

**Cost.** None.

[Bug 342](bug-342-copies-with-other-headers.md) later withdrew this command, and replaced its test.
