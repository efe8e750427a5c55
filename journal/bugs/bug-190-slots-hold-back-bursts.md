# Bug 190: slots refused bursts at storage servers with latency and spare bandwidth

**Found by** an independent model, testing the fixes of bugs [45](bug-45-uploads-collapse.md) and [186](bug-186-slots-held-by-slow-gateways.md). It was their regression, and was never released.

**How it showed.** With a round trip of 150 to 200 ms to the storage servers, or disks that stall for 150 ms at a time, up to half of a burst through 24 or 40 idle gateways got 503. `0afbe3f` refused none.

**Cause.** An idle gateway asked for a slot before its first large transfer, and kept asking while others waited. A server's gate starts at two chunks and grows slowly at such a latency, so the queue sustained itself.

**Fix.** Slots begin only after a gateway's own transfer has taken 2 s. In one run of each of those cases, nothing was refused.
Letting a fast-growing number of gateways skip the queue was tried first. It served the distant servers' bursts, but 343 of 640 uploads to the stalling disks were still refused.

**Test.** `TestBurstThroughIdleGatewaysIsServedByDistantStorage`.

**Cost.** Bug 45 shows again at 25 Mbit/s. Such bursts also stay slower than at `0afbe3f`, up to 5.3 s against 1.5 s, though on busier cores. They are about as slow without any slots, since a gateway's own gate starts at one chunk.
