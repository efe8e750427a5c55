# Bug 47: steady transfers far above 4 KiB/s were cut off

**Found by** an independent model, testing the S3 API. [Another file](bug-47-begun-work-cut-off.md) covers the transfers that slow servers cut off.

**Symptom.** A chunked PUT at 128 KiB/s got `RequestTimeout` after 47 s. A download that was read at 24 KiB/s ended after 4 MB.

**Cause.** The timer gave credit only when a read or a write returned. The decoder of HTTP chunks can wait until a buffer of megabytes is full, and the kernel wakes a writer only once much of its send buffer is free.

**Fix.** A read of a chunked body asks for at most 32 KiB. A blocked write gets credit for the bytes that its peer has acknowledged, which also covers a large listing.
That happens in the event loop's connection, because TLS cannot continue after a write has timed out.

**Tests.** `TestSteadyChunkedUploadIsNotCutOff` and `TestSteadyDownloadIsNotCutOff` in `internal/gateway/s3`. Both transfers of the symptom now finish on real processes.

**Cost.** Two system calls for each wait of a write. A client whose own receive buffer hides its reading for 30 s still counts as stalled.
