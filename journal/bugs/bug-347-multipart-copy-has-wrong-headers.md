# Bug 347: the manual's copy had wrong headers from 8 MiB on

**Found by** an independent model, testing the fix of [bug 342](bug-342-copies-with-other-headers.md).

**How it showed.** `aws s3 cp` of 9 MiB turned `résumé.pdf` in a `Content-Disposition` into `rÃ©sumÃ©.pdf`. If the source was replaced and restored meanwhile, the copy had the other version's headers. The exit status was 0.

**Cause.** For a multipart copy, the CLI takes the headers from an unconditional HEAD, decodes them as Latin-1, and sends them as UTF-8.

**Fix.** The snippet raises `s3.multipart_threshold` above the largest object in a configuration file of its own, so each object takes one CopyObject, or is refused by name.
A first version set it just above 5 GiB, which left the defect for larger objects. The store cannot tell that the headers of a new upload were meant to be a copy, so a second snippet copies such an object with stated headers only.

**Tests.** `TestCopySnippetSendsOneCopyObject` lists its source as 5 GiB, one byte more and 5 TiB, and failed before each version. `TestLargeCopySnippetStoresOnlyTheStatedHeaders` covers the second snippet.
`TestCopySnippetStoresOneVersionWithItsHeaders` lowers the threshold to 8 MiB, so that it still covers copies in parts.
The script that showed the bug now gets the right headers in both cases. With a real object of 5 GiB and 10 bytes, the first snippet named it with `EntityTooLarge` and exited with 1, and the second copied it with the right headers.

**Cost.** An object of up to 5 GiB is no longer copied in parallel parts, and the snippet ignores `~/.aws/config`. A larger one needs a command of its own, with its headers.
