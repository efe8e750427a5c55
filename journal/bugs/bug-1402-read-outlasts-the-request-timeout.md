# Bug 1402: a GET or a copy is held for 22 s if a partition begins after its lookup (open)

**Found by** an independent model at c647f681, on processes. Bug 455 had left this kind open from reading.

The storage servers were paused, a GET and a copy were sent, and 0.3 s later the metadata servers were paused too. Both got 503 after 22.0 s, in three of three runs.
The manual says 12 s, which held if both pauses preceded the requests. A gateway that is cut off under load has such requests in progress.

**Cause.** The read fails after the storage client's own 10 s. `objectReader.reloadPointer` then calls `HeadObject`, which takes a new deadline of 12 s.

**Fix, not tried.** Give `objectReader` the request's deadline, restart it only on progress, and pass it to the read and to the lookup.

**Test.** `TestCopyWhoseGatewayIsCutOffAfterItsLookupFailsAtItsDeadline` is expected to fail.
