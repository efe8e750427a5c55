# Bug 141: stalled handshakes got new HTTPS connections reset

**Found by** an independent model that attacked the [shares of memory](bug-52-shares-of-memory.md).

**Symptom.** Clients without credentials began TLS handshakes and stalled. Once those filled their share of the gateway's memory, every new HTTPS connection was reset, until they timed out after 20 s.
Unfinished headers got requests whose headers arrive in parts refused. Both also held their connections at the limit of connections.

**Cause.** Each holds 88 KiB while it waits, and nothing identifies its sender yet, so all have one share, and the first to arrive kept it.

**Fix.** The gateway lists these waits in order of age, and the oldest yields to a new one. One with unread input waits for the gateway, and is spared.

- A head takes the memory of the oldest unfinished head, which gets 503. It cannot wait, since it holds the read buffer.
- A handshake has read nothing yet, so it waits in order of arrival. It takes the memory of one that has lasted 1.5 s less its own wait, and at least 0.25 s. Evicting at once would let a burst of honest handshakes evict each other.
- At the limit of connections, those that have waited for 1 s are closed before a client's idle one. A request that would be refused for that limit closes the oldest instead.

A share for each address would not help behind a proxy.

**Two charges were too low.**

- `crypto/tls` buffers an unfinished handshake message of up to 256 KiB, if it claims to be a certificate. 1,000 such clients took a gateway of 512 MiB to 406 MiB. A connection is now closed after 24 KiB of records without application data, and the gateway peaked at 96 MiB.
- The first 32 KiB of a large body or an XML document were charged to no budget, once the read buffer was free, as it is from the start with `Expect: 100-continue`. They are now charged before the body is requested.

**Tests.** `TestStalledHandshakesAndHeadsYieldToANewClient` and the others in `internal/gateway/s3/unfinished_test.go`.
On real processes, with a gateway of 512 MiB and stalled clients that reconnect 0.2 s after each close, one run each:

| Stalled clients | Of 15 requests on new connections, served before | After | Longest, after |
|---|---|---|---|
| 1,000 handshakes | 0 | 15 | 0.04 s |
| 3,000 handshakes, twice the limit of connections | 0 | 15 | 2.3 s |
| 2,000 heads | 0 | 15 | 0.05 s |

**Cost.** While such a flood lasts, an honest handshake that takes over 0.25 s can be evicted too.
