# Bug 1351: unread gRPC responses were outside every budget and timeout

**Found by** an independent model.

**How it showed.** 30 connections with a stream window of 0 read a blob of 60,000 bytes 1,000 times each. A gateway with a limit of 512 MiB held 1.3 GiB, and still did 45 s later.

**Cause.** A message of up to 64 KiB was neither charged nor awaited, so its call ended while the transport queued it. A larger one stayed queued after its timeout, which ended only the call.

**Fix.** A `stream` outlives its call. It keeps the charge of the response until the transport has freed that, and the `frameMonitor` has seen the stream's last frame or the connection's end. A call has one message queued at a time.
The S3 port's `TransferTimer` gets the progress of each frame, so a transfer that stalls ends after 30 s, and not after that plus its size at the lowest rate.
Awaiting every message in the call was rejected: the trailers would follow in a second system call.

**Cost.** grpc-go lets no server reset a stream, so a stalled response closes its connection, and the other calls on it get `UNAVAILABLE`. A call's duration in the metrics ends when its last message is queued.

**Tests.** `TestUnreadSmallResponsesStayChargedUntilTheirStreamsEnd` and `TestUnreadResponseClosesItsConnection`.
