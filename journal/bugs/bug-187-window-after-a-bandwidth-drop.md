# Bug 187: large transfers failed for minutes after the bandwidth dropped

**Found by** an independent model, testing large objects under network faults.

**How it showed.** Eight clients uploaded through a fast link, which was then limited to 20 Mbit/s. For two minutes nearly every upload got 503 after 10 s. With that limit from the start, none failed.

**Cause.** While latency is low, a gate's limit grows to many times the cost in flight. Each slow or failed step lowers it by only half of its own cost. So the gate admitted every chunk, and all timed out together. A storage server's gate did the same.

**Fix.** A step that takes over 3 s, or a slot that expires, cuts the limit at once to what would complete in 250 ms. A threshold of 1 s was rejected without a run, since disks whose syncs take that long would then get only one chunk at a time.

| 16 clients for 60 s, links limited to 14 Mbit/s after 3 s | Before | After |
|---|---|---|
| Uploads of 2 MiB | 38 of 90 fail, and 7 are refused | 0 and 4 of 67 fail in two runs, all in the first 5 s. 3 and 8 are refused |
| Downloads of 4 MiB | 18 of 61 fail, until the end | 12 of 62 fail, all of which began in the first 5 s |

**Test.** `TestGateShrinksAtOnceAfterTheBandwidthDrops`.

**Cost.** After a stall of 3 s, a gateway starts again with about one chunk in flight, and doubles that in each round trip.

## The chunks in flight

Chunks that were sent before the first slow one ended still failed if they needed over 10 s in all, and reads after 3 s. An independent model got 15 and 17 failed PUTs in two runs.

**Cause.** A timeout could not tell a slow link from a stalled server, so it discarded bytes that were arriving, and sent them again.

**Fix.** The transport polls the kernel's byte counts of a connection that carries a transfer's step, and restarts the timeout of each such call whose bytes advance. A chunk that advances is not repeated, unless its other server has been fast.
A slow replica is therefore still left. Once a request has arrived, only a reply that takes a whole poll interval counts, so a stalled disk times out as before.

| 16 clients, one gateway, real processes | `43cfe07` | After |
|---|---|---|
| Uploads of 2 MiB, drop to 10 Mbit/s | 3 of 32 fail, 2 are refused, 1.4 MB/s | In three runs none fails, and 8 to 14 later ones are refused, 1.9 MB/s or more |
| Downloads of 4 MiB, drop to 14 Mbit/s | 14 of 27 fail, 1.3 MB/s | In two runs none fails, and 20 and 27 later ones are refused, 3.2 MB/s |
| Uploads beside one server at 20 Mbit/s, or a paused one (6 clients, two gateways) | At most 1.7 s and 1.2 s | The same |

**What failed.** At first any progress restarted a chunk's 10 s. The kernel of a paused server accepts the start of a repeat, so with all servers paused, uploads got their 503 after 15.6 s. Now only the time in transit is added, and they take 10.6 s.

**Tests.** `TestTimeoutFollowsTheProgressOfASlowLink`, `TestOtherTrafficDoesNotExtendTheTimeoutOfAnUnansweredCall`, `TestUploadOverASlowLinkToPausedServersFailsWithinTheHoldTime` and `TestUploadsInFlightOutlastADropOfTheBandwidth`.
The last one now divides its 20 Mbit/s between the links to the storage servers, and also forbids refusals. A simulated link is one unbounded queue, so the calls to the owners had waited behind 20 s of chunks. In that form 2 of 12 uploads still failed, against all 12.

**Cost.** Two system calls in each 100 ms for a connection with such a call. A step on a very slow link can take 70 s before it fails, and holds its memory that long. A storage server may write a chunk that arrives up to a minute after its gateway gave up, as garbage.
Relayed calls, bodies of up to 256 KiB, and the transfers of metadata servers keep their fixed timeouts.

`scripts/bench-overload ROLE overload-3` ran for both builds at once on shared cores, with lower limits, a fixed `CAPACITY` and 20 s of overload. No request failed. The first two pairs compare with `43cfe07`, and the others with the parent commit.

| Limit | Goodput after, divided by that before |
|---|---|
| Gateways | 0.96, 0.94, 0.88, 1.11, 0.89, 0.88 |
| Owners | 1.21, 0.75, 1.21, 1.19 |
| Storage | 0.96, 0.97, 1.53, 0.71 |
| Backend | 0.85, 0.91, 1.44, 0.94 |

That load has no large bodies, and the noise exceeds every mean difference. But five of the gateways' six pairs are lower, so a cost of about 6% there is not ruled out.
