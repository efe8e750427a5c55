# Bug 186: gateways behind a slow link held the slots of idle storage servers

**Found by** an independent model, testing the slots that [bug 45](bug-45-uploads-collapse.md) added. It was a regression of those, and was never released.

**How it showed.** 20 gateways shared a link of 50 Mbit/s. Another gateway's uploads took seconds or got 503, although its link and the storage servers were idle. And uploads waited up to 5 s for one slow storage server of four, which they had left within 0.8 s before.

**Cause.** A slot is held for as long as its client's link needs, so the server's gate took that link for its own limit. Its report of waiters then sent every gateway into the same queue. And a chunk that waited for a slot never counted as stalled.

**Fix.** A gateway starts to use slots only after a transfer of its own has taken 2 s, and not because others wait. It needs none at a server whose last transfer took under 125 ms. A chunk leaves a server's queue if its other server has answered quickly.
A first fix let two idle gateways at a time skip the queue. Another independent model found that a third then waited for up to 16 s, and [bug 190](bug-190-slots-hold-back-bursts.md) ended that design.

| Real processes, once each | Before | After |
|---|---|---|
| The fast gateway's 30 uploads | 6 fail, median 3.9 s | None fails, at most 0.51 s |
| Its 150 patches of a 500 KB manifest | 17 and 33 fail | None fails, at most 0.30 s |
| Bursts from 12 idle gateways, beside 4 or 20 slow ones | Up to 12 s, with the first fix | At most 0.80 s |
| 320 uploads beside one server at 20 Mbit/s | 12 take over 3 s | At most 0.89 s |

**Test.** `TestSlotsOfOtherGatewaysDoNotDelayFastTransfers`, `TestSlotsOfOtherGatewaysDoNotDelayABurstOfIdleOnes` and `TestChunkLeavesTheOnlyServerWithAQueueForSlots`. The first replaces a test that required the delay.

**Cost.** A gateway that has had one transfer of 2 s, as after a stall, queues behind slower ones until its own take under 125 ms.
