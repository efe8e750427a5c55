# Bug 1342: the archive's `Content-Length` crashed every metadata server (fixed)

**Found by** an independent model. A service that declared a huge length made each planner in turn panic within 25 s, and writes got 503.

**Cause.** A read allocated the declared length. An endless body, an endless listing or error document, and a huge file in a directory had no limit either.

**Fix.** One read takes at most 128 MiB, four times the largest file. The limit is in the HTTP client, so it also covers what the SDK decodes. Beyond it the call fails, and the status says why. That is no damage, since the file may be intact behind a faulty proxy.

**Test.** `TestOversizedFileIsAnError`.
