# Bug 1396: a metadata server exited up to 33.3 s after SIGTERM

**Found by** an independent model, with the backend servers stopped first.

**Cause.** The handover had all 30 s, and two later steps added their own timeouts.

**Fix.** One deadline of 28 s covers the whole stop of every role, and the handover has 27 s of it.

**Cost.** A gateway waits 27 s for its requests, and not 30.

**Test.** `TestNodeExitsWithinThirtySecondsOfSIGTERM`.
