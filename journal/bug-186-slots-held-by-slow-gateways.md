# Bug 186: gateways behind a slow link held the slots of idle storage servers

**Found by** an independent model, testing the slots that [bug 45](bug-45-uploads-collapse.md) added. It was a regression of those, and was never released.

**How it showed.** 20 gateways shared a link of 50 Mbit/s. Another gateway's uploads took seconds or got 503, although its link and the storage servers were idle. And uploads waited up to 5 s for one slow storage server of four, which they had left within 0.8 s before.

**Cause.** A slot is held for as long as its client's link needs, so the server's gate took that link for its own limit. Its report of waiters then sent every gateway into the same queue. And a chunk that waited for a slot never counted as stalled.

**Fix.** At a saturated server every transfer takes about the gate's 250 ms. So a gateway whose last transfer with a server took under half of that, without its wait for the slot, ignores the waiters. That state is now kept for each server.
An idle gateway finds out through a slot that skips the queue. A chunk leaves a server's queue if its other server has answered quickly.

| Real processes, once each | Before | After |
|---|---|---|
| The fast gateway's 30 uploads | 6 fail, median 3.9 s | None fails, median 0.06 s, at most 0.22 s |
| Its 30 downloads, at most | 7.0 s | 0.04 s |
| 320 uploads beside one server at 20 Mbit/s | 12 take over 3 s | At most 0.84 s |

**The first fix was incomplete,** as another independent model found. Two gateways at a time may skip the queue, and a third that arrived in the same milliseconds stayed behind the slow ones for up to 16 s. It now waits up to 1 s for its own turn to skip.
In four runs with bursts from 12 idle gateways beside 4 to 20 slow ones, no transfer then took over 0.38 s (`TestSlotsOfOtherGatewaysDoNotDelayABurstOfIdleOnes`).

**Test.** `TestSlotsOfOtherGatewaysDoNotDelayFastTransfers` and `TestChunkLeavesTheOnlyServerWithAQueueForSlots`. The first replaces a test that required the delay.

**Cost.** An upload whose first MiB skips the queue cannot be refused by that server. A gateway whose transfers take over 125 ms for reasons of its own still queues behind slower ones.
