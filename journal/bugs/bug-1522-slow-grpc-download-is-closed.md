# Bug 1522: a slow gRPC download counts as stalled (open)

**Found by** an independent model, which tested the fix of bug 1351.

**How it shows.** A client that reads a blob of 20 MiB at 32 KB/s with an unlimited window, or at 16 KB/s with one of 1 or 4 MiB, loses its connection. The documented lowest rate is 4 KiB/s, and the S3 port serves 6 KB/s.
`c647f681` fails in the same cases, except that it serves 16 KB/s with 1 MiB.

**Cause.** A stream's progress is what the socket has accepted. The kernel accepts megabytes at once, and then nothing for over 30 s. A client that returns its window in halves shows no progress for as long.

**Not tried.** Credit the bytes that TCP has acknowledged, as the S3 port does, and allow the time of the window that the client has not returned.

**Test.** `TestSlowDownloadIsNoStall`, which is expected to fail.
