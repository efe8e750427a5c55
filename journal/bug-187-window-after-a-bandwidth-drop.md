# Bug 187: large transfers failed for minutes after the bandwidth dropped

**Partly fixed. Found by** an independent model, testing large objects under network faults.

**How it showed.** Eight clients uploaded through a fast link, which was then limited to 20 Mbit/s. For two minutes nearly every upload got 503 after 10 s. With that limit from the start, none failed.

**Cause.** While latency is low, a gate's limit grows to many times the cost in flight. Each slow or failed step lowers it by only half of its own cost. So the gate admitted every chunk, and all timed out together. A storage server's gate did the same.

**Fix.** A step that takes over 3 s, or a slot that expires, cuts the limit at once to what would complete in 250 ms. A threshold of 1 s was rejected without a run, since disks whose syncs take that long would then get only one chunk at a time.

| 16 clients for 60 s, links limited to 14 Mbit/s after 3 s | Before | After |
|---|---|---|
| Uploads of 2 MiB | 38 of 90 fail, and 7 are refused | 0 and 4 of 67 fail in two runs, all in the first 5 s. 3 and 8 are refused |
| Downloads of 4 MiB | 18 of 61 fail, until the end | 12 of 62 fail, all of which began in the first 5 s |

**Test.** `TestGateShrinksAtOnceAfterTheBandwidthDrops`.

**Cost.** After a stall of 3 s, a gateway starts again with about one chunk in flight, and doubles that in each round trip.

**What remains.** Chunks that were sent before the first slow one ended cannot be taken back, and fail if they need over 10 s in all. `TestUploadsInFlightOutlastADropOfTheBandwidth` is expected to fail.
No fix was tried. It needs a timeout that follows a connection's progress.

An independent model repeated the original case twice after the fix. 15 and 17 PUTs got 503, of which eight had begun after the drop, and none later than 45 s after it.
