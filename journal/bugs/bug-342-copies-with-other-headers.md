# Bug 342: copies by mc and s3cmd had one version's bytes and another's headers

**Found by** an independent model, testing the fix of [bug 306](bug-306-multipart-copy-of-two-versions.md).

**How it showed.** The source was replaced between the tool's HEAD and its copy. `mc cp`, `mc mv` and `s3cmd cp --add-header` exited with 0, and stored plain bytes with `Content-Encoding: gzip`. mc also dropped `Expires` without a race.

**Cause.** These commands send `x-amz-metadata-directive: REPLACE` with the headers of that HEAD, and no `x-amz-copy-source-if-match`.

**Fix.** The manual copies with `aws s3 cp`, and withdraws copies by mc, s3cmd and s5cmd. That replaces the flags of bugs 306, 320 and 321, each of which left another form of the command wrong. rclone keeps its settings and tests.

**Test.** `TestCopySnippetStoresOneVersionWithItsHeaders` replaces the source at several points of a copy, and compares the bytes and seven headers. It failed with `mc cp --disable-multipart` as the snippet, and replaces the tests of bugs 320 and 321.
With `aws s3 cp`, the script that showed the bug gets one version.

**Cost.** Copies need the aws CLI or rclone, and the other tools' own commands are unchanged. The aws CLI skips directory markers, and in a multipart copy it rewrites or drops an `Expires` that is no date. The manual says so.
