# Bug 231: a pause of distant storage servers started a queue for slots

**Found by** an independent model, testing the fix of [bug 190](bug-190-slots-hold-back-bursts.md). It is a regression of the slots of [bug 45](bug-45-uploads-collapse.md).

**How it showed.** 24 gateways got 60 uploads of 300 KiB a second, with a round trip of 220 ms to three storage servers. After one server had paused for 3 s, 306 and 411 uploads got 503 within 30 s. `0afbe3f` refused none.

**Cause.** Each gateway took the paused server's late replies for saturation, and began to use slots at every server. A slot lasts two round trips, so at that latency the queue sustains itself.

**Fix.** A reply is no evidence of saturation if other servers have already stored its records. None of 2,400 uploads then failed in each of two runs.
Bug 45's case of 40 gateways had no failure at 100 Mbit/s, and 4 of 84 at 40 Mbit/s, against 1 of 83 without this fix and up to 7 in earlier runs.

**If all servers paused together,** no other server stored the records, and the late replies still counted. Now 2 s are evidence of saturation only if the server answered probes in all of them. That holds for reads too.
A saturated link loses probes as well, but there [the progress of the bytes](bug-187-window-after-a-bandwidth-drop.md) is the evidence.
On real processes, once each, 363 of 1,800 uploads got 503 on `43cfe07`, and none with the fix. The median of the last 5 s fell from 6.3 s to 0.6 s.

**Cost.** None was measured. Disks that all stall together while their servers answer probes still count as saturated. That case was not run.

**Tests.** `TestUploadsToDistantStorageOutlastThePauseOfOneServer` and `TestUploadsToDistantStorageOutlastThePauseOfAllServers`.
