# Bug 40: slow refused uploads got a gateway killed for memory

**Found by** an independent model, testing memory under load.

**Symptom.** 8,000 clients without credentials sent chunked PUTs at 8 KiB/s, and read no response. A gateway of 512 MiB was killed in 6 to 8 s.

**Cause.** A refused request discarded its body for up to an hour, with its stack, its head and a read buffer of 64 KiB. It was charged 24 KiB, or nothing if the budget had refused it.
The same mistake was in three more places: a response that waited for a client which pipelines and does not read, the read buffer of a request that waited for its last bytes, and a large head.

**Fix.** The request ends with its response. The connection then discards input as an idle one does: it has a task and a buffer only during a read, and its deadline is an entry in the loop's timers.
A budget for such requests would have reset the clients beyond it, which then never see their refusal.

A request is charged for the capacity of its buffers, and for the read buffer while it holds that. A response may wait for its client only if the budget has room for what it holds.

**Tests.** `TestRefusedUploadsHoldNoMemory`, `TestWaitingRequestsAreChargedForTheirBuffers` and `TestResponseWaitsForItsClientOnlyWithinTheBudget` in `internal/gateway/s3`.
On real processes, the gateway of the symptom peaks at 191 MiB.

**Cost.** A refusal that precedes the end of a body with HTTP chunking closes its connection, since finding that end needs the buffer. A small request makes one or two more atomic additions.

The first version still let an idle connection refer to the read buffer of its last chunked body. The race detector's runs showed that, since its pools drop buffers. The test now empties the pools itself.
It does so only for HTTP chunking, since each time takes two collections, and only a chunked body refers to that buffer. The other three framings have the same assertions, and failed without the fix before those collections were added.
