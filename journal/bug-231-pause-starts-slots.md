# Bug 231: a pause of distant storage servers started a queue for slots (open if all pause)

**Found by** an independent model, testing the fix of [bug 190](bug-190-slots-hold-back-bursts.md). It is a regression of the slots of [bug 45](bug-45-uploads-collapse.md).

**How it showed.** 24 gateways got 60 uploads of 300 KiB a second, with a round trip of 220 ms to three storage servers. After one server had paused for 3 s, 306 and 411 uploads got 503 within 30 s. `0afbe3f` refused none.

**Cause.** Each gateway took the paused server's late replies for saturation, and began to use slots at every server. A slot lasts two round trips, so at that latency the queue sustains itself.

**Fix.** A reply is no evidence of saturation if other servers have already stored its records. None of 2,400 uploads then failed in each of two runs.
Bug 45's case of 40 gateways had no failure at 100 Mbit/s, and 4 of 84 at 40 Mbit/s, against 1 of 83 without this fix and up to 7 in earlier runs.

**What remains.** If all storage servers pause together, no other server stores the records, and the gateways cannot tell the pause from saturation. About 400 of 1,800 uploads then got 503 in one run.
Untried: ending the use of slots once a transfer, without its wait, takes about the server's lowest latency. The slots stay, since bug 45's collapse lasts as long as its load.

**Tests.** `TestUploadsToDistantStorageOutlastThePauseOfOneServer`. `TestUploadsToDistantStorageOutlastThePauseOfAllServers` is expected to fail.
