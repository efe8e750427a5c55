# Bug 141: stalled handshakes get new HTTPS connections reset

**Open. Found by** an independent model that attacked the [shares of memory](bug-52-shares-of-memory.md).

**Symptom.** Clients without credentials begin TLS handshakes and stall. Once those fill their share of the gateway's memory, every new HTTPS connection is reset, until they time out after 20 s.
Unfinished headers do the same to requests whose headers arrive in parts. Open connections keep working, the gateway stays alive, and the refusals are counted.

**Cause.** Each holds 88 KiB while it waits, and nothing identifies its sender yet, so all have one share.

**What was done.** They used to take the whole budget, and then the share of anonymous requests. They now have one each, so neither blocks the other or any request that has arrived.

**What remains.** Closing the oldest stalled handshake to make room would let a quick client through. It needs a list of waiting connections across the loops, and was not built.
A share for each address would not help behind a proxy.

**Test.** `TestStalledHandshakesLeaveRoomForAnother` in `internal/gateway/s3`, which is expected to fail.
