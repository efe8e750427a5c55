# Bug 1580: repeated stalls of a zone's only storage server delayed writes without limit (fixed)

**Found by** an independent model, on processes. No release has it: it came with the fix of [bug 1317](bug-1317-short-stall-costs-a-zone-or-a-copy.md).

**How it showed.** A zone's only storage server was paused for 1.8 s again and again. Puts of 4 MB took up to 18 s, where c647f681 took 1.1 s. A loss of 30% of its packets also delayed them beyond the 10 s of P5.

**Cause.** The server stored a few appends between its stalls, so it was never out of service, and each chunk waited anew. A chunk in transit could not move to a standby at all.

**Fix.** A gateway keeps a balance for each server: the time with an overdue append, less the time without one, between 0 and 4 s.
From 2 s on, an overdue server no longer holds back a volume with a zone less, and a silent one no longer holds back one with a copy less. The same puts then took up to 3 s, and 4 s with the loss.

| Option | Why it lost |
|---|---|
| A limit of 2 s for each body | Built. Bodies queue behind each other, so puts still took 12.6 s |
| The sum of a server's silences | Built. It misses a lossy link, on which puts took 17 s |
| Give up a copy for the balance alone | A server that is only slow would cost bodies their third copy |

**Cost.** A server that is overdue for most of the time costs new bodies its zone, until one copy has moved.

**What remains.** With three copies on exactly three hosts, a server that answers probes and stores some appends is waited for, as in c647f681. Pauses below 0.4 s are [bug 1581](bug-1581-short-pauses-delay-large-writes.md).

**Tests.** `TestRepeatedPausesDelayABodyOnlyOnce` and `TestRepeatedPausesDelayOnlyTheFirstWrites`.
