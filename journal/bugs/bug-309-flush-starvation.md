# Bugs 309 and 310: the limit on the unflushed log starved a write

**Found by** the simulation, with seeds 704583 (bug 309) and 704492 (bug 310) at `b7efb46`.

**How it showed.** One fault, and no definite response for more than 10 s (P5): 10.6 s while an owner lost packets, and 10.08 s while the owners' CPUs were limited. Nothing was lost.

**Cause.** An owner refuses writes that add data while over 8 times `FlushBytes` of its log is unflushed, and gateways send them again. The first writes after a flush used all the room, and a refused write had no precedence over a new one, so it could lose each time.
Both seeds have keys and headers of the maximum size, and a limit so low that a few such records reach it. The fault made each flush slow. In bug 310 the resends also kept the owner's CPU busy, 9 s after the flood had ended.

The default limit of 128 MiB holds over 10,000 such records, and only a low memory limit reduces it. The starvation was not reproduced on real processes.

**Fix.** After a successful round of flushes, if a write was refused since the previous grant, the owner admits 64 writes above the limit. Credits do not accumulate. Puts and groups of patches use them, and a cache's refreshes do not.
Queueing refused writes at the owner was rejected without a trial: they would keep their gateways' permits, and a round would still admit only a few.

**Tests.** `TestLargeRecordsStarveNoWriteWhileFlushesAreSlow` in the simulator, with packet loss and with delay, and `TestFlushAdmitsABoundedNumberOfRefusedWrites`.

**Cost.** The unflushed log can exceed its limit by 64 records for each round of flushes. A write below the limit does no more work.

**Limit.** With more than 64 refused writes, the order of their arrival still decides. Gateways share an overloaded owner among access keys and buckets.
