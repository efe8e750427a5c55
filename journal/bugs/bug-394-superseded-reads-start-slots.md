# Bug 394: one slow storage server made gateways refuse downloads that had a healthy replica

**Found by** an independent model, testing large transfers under network faults.

**How it showed.** 24 gateways got 80 GETs/s of 300 KiB, with three storage servers at a round trip of 220 ms. After the link of one server dropped to 10 Mbit/s, 440 of 2,400 got 503 with `43cfe07`.

**Cause.** The late reply or timeout of a read that its hedge had completed counted as congestion, and since bug 187's fix so did its progress. So reads from the healthy servers queued for slots. Appends had the same mistake in [bug 231](bug-231-pause-starts-slots.md).

**Fix.** Once one replica has returned the records, the other call's result does not affect the use of slots. [Bug 393](bug-393-superseded-chunks-start-slots.md) did that for its progress.

On real processes at 100 GETs/s, once each, 373 of 3,000 got 503 before both fixes, and none after. None did with bug 393's fix alone either, so only the simulator shows the gain of this one.
With 40 gateways and all three servers at 25 Mbit/s, none of 50 downloads failed, before or after, at 6.6 and 6.1 MB/s.

**Test.** `TestDownloadsFromDistantStorageOutlastTheSlowDiskOfOneServer`, in which 872 of 4,000 downloads are refused without the fix.

**Cost.** If all servers are saturated, only the faster of a read's two calls starts the use of slots.
