# Bug 393: one slow storage server made gateways refuse uploads that the others could store

**Found by** an independent model, testing the fix of [bug 187](bug-187-window-after-a-bandwidth-drop.md), which caused it. No release had it.

**How it showed.** 24 gateways sent 60 PUTs/s of 300 KiB to three storage servers at a round trip of 220 ms. After the link of one server dropped to 5 Mbit/s, 297 of 1,800 got 503. With `43cfe07` none did.

**Cause.** A chunk whose repeat was already stored on the two healthy servers kept advancing to the slow one, and each second of that counted as congestion.
So the gateway asked for slots at every server, and the healthy ones were too distant for the exemption of 125 ms. [Bug 231](bug-231-pause-starts-slots.md) was the same mistake for such a chunk's late reply.

**Fix.** The progress of a chunk is reported only until it is stored. A read that the other replica has answered had the same mistake, and has the same fix, but no test: the simulator reports no progress for replies.
The late reply or timeout of such a read is [bug 394](bug-394-superseded-reads-start-slots.md).

On real processes, once each, 185 of 1,800 PUTs got 503 before, and the slowest took 56 s. None did after, and the slowest took 2.5 s.

**Test.** `TestUploadsToDistantStorageOutlastTheSlowLinkOfOneServer`, in which 148 of 1,200 uploads fail without the fix.

**Cost.** While a slow server's link carries only superseded transfers, the waiters for its slots may see a stall, and try another server after 4 s.
