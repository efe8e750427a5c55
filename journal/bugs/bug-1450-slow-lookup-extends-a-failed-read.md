# Bug 1450: a slow lookup extends the time for which a failing read is held (open)

**Found by** an independent model while it fixed bug 1402, and shown only in a simulated test.

The metadata servers were paused for 5 s, and the source's storage servers did not answer. A copy failed after 15 s, where the manual says 12 s. From reading, a GET does too, and the limit is 24 s.

**Cause.** The request's first lookup has a deadline of its own, and the storage client takes none from its caller: `finishFetch` starts 10 s anew.

**Fix, not tried.** Carry the request's deadline from the front end through the lookup into `OpenLimited`, for the first segment only.

**Test.** `TestCopyWhoseReadFailsAfterASlowLookupFailsAtItsDeadline` is expected to fail.
