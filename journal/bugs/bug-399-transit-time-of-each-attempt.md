# Bug 399: a chunk on a slow link took twice its documented time

**Found by** the trace of [bug 398](bug-398-failed-upload-waits-for-earlier-chunks.md).

**How it showed.** The manual allows an advancing MiB a minute beyond its timeout of 10 s. In the simulator, an upload of one chunk got its 503 after 135 s. On real processes with links of 50 kbit/s, it took 80 s.

**Cause.** Only the transport limited that time, for each call. A chunk's second attempt got another minute, and so did a request for a slot that queued behind the first.

**Fix.** All calls of a chunk share one minute. The same upload on real processes then got its 503 after 70.1 s, in one run. The time in a server's queue for slots still counts toward no timeout.

**Test.** `TestAttemptsOfAChunkShareMaxTransitTime`.

**Cost.** A chunk that needs over 70 s on its links now always fails. Before, its second attempt could still succeed.

**Reads,** from reading the code. Each replica's call has its own minute. The two overlap, since the second starts after four times the mean latency, unless that mean is itself tens of seconds.
That was not changed, since a failed read cuts off a response that has begun.
