# Bug 396: small GETs were refused beside another bucket's large downloads on slow links

**Found by** an independent model, testing the fix of [bug 187](bug-187-window-after-a-bandwidth-drop.md), which made it frequent.

**How it showed.** Three of four storage hosts were limited to 4 Mbit/s, and six clients transferred 4 MiB objects. A client that read 8 kB from another bucket twice a second got 503 after 1 to 12 s.

**Cause.** Small downloads share a gate with the steps of large ones. One step exceeds that gate's window on a slow link, and may hold its permit for a minute.
Its progress reports count toward the waiters' time, so a small download was refused at the next release, or reached its 12 s timeout first.
The reserve for tenants below their share did not help: shares count requests, not steps, and a tenant with one request in many seconds is dropped from that count.

**Fix.** A gate counts the cost of the transfers' steps in flight. While there is one, it admits new requests until they hold a cost of 16, the window of an idle gate, even if it is full.
With no step in flight the usual rotation applies, so an overload of small requests cannot starve a transfer. No other gate mixes steps and new requests.

| Small GETs with 503, on real processes | Before | After |
|---|---|---|
| 4 Mbit/s, three runs | 19 of 75 | 0 of 163 |
| The same with no body cache, two runs | 6 of 55 | 0 of 103 |
| 4 Mbit/s and one paused server, one run | 6 of 20 | 0 of 53 |
| 10 Mbit/s, one run | 0 of 31, in up to 5.6 s | 0 of 63 |

The slowest small GET took 0.9 s with the fix. In the first row's runs, 13 of 76 large GETs got 503 before, and 6 of 81 after.

**Not built.** Excluding progress reports from the waiters' time would leave the 12 s timeout.

**Tests.** `TestSmallDownloadsAreNotRefusedBesideSlowTransfers`, in which 32 of 60 small downloads fail without the fix. It uses slow disks, since the simulator limits no reply's bandwidth.
`TestFullGateAdmitsABoundedCostBesideATransferStep` and `TestOverloadOfSmallRequestsDoesNotStarveATransfer` cover the bounds.

**Cost.** A gateway can have up to 768 KiB of small reads in flight beyond its window. Their completions count as the gate's progress.
So, by reading, a new large download reaches its 3 s limit sooner, a waiting later step does not time out while they complete, and the gate reports no stall in that time.
