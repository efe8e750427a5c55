# Bug 1350: one gRPC connection exhausted the memory with padded frames

**Found by** an independent model.

**How it showed.** Calls without credentials sent a message of 1 MiB in DATA frames with one byte of data and 255 of padding. Each held 300 MiB and was charged 2 MiB, and the fifth crashed a gateway with a hard limit of 1.5 GiB.

**Cause.** A call was charged its window in bytes of data. grpc-go keeps a buffer for each frame, with its padding, and returns the padding's window at once. Headers of up to 64 KiB, and frames behind a unary call's message, were not charged at all.

**Fix.** A `frameMonitor` between TLS and the transport reads the header of each frame. It charges a call's headers, and each frame's allocation until the call has read it or the stream has ended.
A frame that gets no memory ends its call with `UNAVAILABLE`. Its stream ID is rewritten, as is that of any frame which no call will read, so that the transport discards it and still returns the connection's window.

| Rejected | Why |
|---|---|
| Read a few KiB at a time | The queue of a call that is not reading still holds almost seven times its window |
| Reserve seven windows for each call | The fixed reservation already refused ordinary builds (bug 1365) |
| Refuse padding | It is valid HTTP/2, and an unpadded frame of 4,097 bytes also takes four times its size |
| The HTTP/2 server of net/http | It copies frames and can reset streams, but passes each frame between goroutines, and cannot open one stream's window for a large message. Not measured |

**Cost.** See [Bazel's cache](../bazel-cache.md#the-cost-of-the-ports-limits).

**Tests.** `TestPaddedFramesAreCharged`, `TestHeadersAreCharged` and `TestPaddedUploadIsStored`.
