# Bug 1701: the early hedge repeated batches on a slow link of the gateway (fixed)

**Found by** an independent model, with a gateway's egress limited to 100 Mbit/s and 50 creates/s of 40 KiB on average. About 30 of 380 appends were repeated, against 7 before `594064d2`. No release had it.

**Cause.** The [early hedge](../stalled-machines.md#appends) assumed that one replica's reply rules out the gateway. But the copies cross its link in sequence, so the last one lags by their transmission time.
For a large batch that exceeds twice the mean latency, which is that of smaller ones.

**Fix.** The fastest replica's latency bounds the transmission time of one copy. The early hedge now also waits for one such latency for each copy, and one more for a link that permits bursts.
In three alternating runs, the repeated appends fell from 23, 29 and 16 to 4, 6 and 6. Scaling the delay by the batch's size was not built, since it needs an estimate of the bandwidth.

**Cost.** Some hedges start later. While the storage servers stall in `BenchmarkLatencyUnderStalls`, a create's p99 is 36.7 ms instead of 36.5 (three seeds).

**Test.** `TestBatchIsNotHedgedForTheTransmissionTimeOfItsCopies`.
