# Bug 347: the manual's copy had wrong headers from 8 MiB on (open above 5 GiB)

**Found by** an independent model, testing the fix of [bug 342](bug-342-copies-with-other-headers.md).

**How it showed.** `aws s3 cp` of 9 MiB turned `résumé.pdf` in a `Content-Disposition` into `rÃ©sumÃ©.pdf`. If the source was replaced and restored meanwhile, the copy had the other version's headers. The exit status was 0.

**Cause.** For a multipart copy, the CLI takes the headers from an unconditional HEAD, decodes them as Latin-1, and sends them as UTF-8.

**Fix.** The snippet raises `s3.multipart_threshold` above 5 GiB in a configuration file of its own, so each object takes one CopyObject.

**Test.** `TestCopySnippetSendsOneCopyObject` lists its source as exactly 5 GiB, and failed before. The script that showed the bug now gets the right headers in both cases.
`TestCopySnippetStoresOneVersionWithItsHeaders` lowers the threshold to 8 MiB, so that it still covers copies in parts.

**Cost.** An object of up to 5 GiB is no longer copied in parallel parts, and the snippet ignores `~/.aws/config`.

**What remains.** CopyObject refuses a larger object, so the CLI's defects still apply to its headers. The store cannot tell that the headers of a new upload were meant to be a copy. `TestCopySnippetKeepsTheHeadersOfAMultipartCopy` shows it, and is expected to fail.
