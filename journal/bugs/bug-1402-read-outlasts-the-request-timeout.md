# Bug 1402: a GET or a copy is held for 22 s if a partition begins after its lookup

**Found by** an independent model at c647f681, on processes. Bug 455 had left this kind open from reading.

The storage servers were paused, a GET and a copy were sent, and 0.3 s later the metadata servers were paused too. Both got 503 after 22.0 s, in three of three runs.
The manual says 12 s, which held if both pauses preceded the requests. A gateway that is cut off under load has such requests in progress.

**Cause.** The read fails after the storage client's own 10 s. `objectReader.reloadPointer` then calls `HeadObject`, which takes a new deadline of 12 s.

**Fix.** `objectReader.open` takes one deadline of 12 s for its first read and the lookup after that read's failure.
A download that has sent bytes still gives the lookup 12 s of its own, since cutting it off costs the client more than the wait.

**Cost.** One reading of the clock for each download that is not in the gateway's cache. After a read that has timed out, the lookup has 2 s, so a relocation beside a handoff can give 503.

A slow first lookup still adds to the read's time: that is bug 1450.

**Test.** `TestCopyWhoseGatewayIsCutOffAfterItsLookupFailsAtItsDeadline`.
