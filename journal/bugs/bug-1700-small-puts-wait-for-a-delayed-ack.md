# Bug 1700: each small put of ccache waited 40 ms for a delayed ACK (fixed)

**Found by** an independent model. With an MTU of 1,500, ccache's median put took 45 ms, and curl's 2 to 3. Earlier releases had it, and `fd3a9fd3` extended it to slow clusters.

**Cause.** A client that leaves Nagle's algorithm on, and writes head and body separately, sends the body only after the ACK of the head. The gateway's kernel delays that ACK in expectation of a response.

**Fix.** A read that has waited 1 ms for the rest of a request sets `TCP_QUICKACK`, at most once between two writes to that client. That covers a split at any offset, and TLS.
With the first version, ccache's median fell from 49 ms to 3.4, against curl's 2.0. The final one was timed only on an overloaded machine: 21 and 25 ms, against curl's 17 and 16.

Setting the option as soon as a read finds no bytes was not built. It saves that millisecond, but costs a system call and an ACK whenever the gateway reads between two segments of any client.

The first version let its timer resume a client whose input was already queued, ahead of other clients. `TestInputDelayIsTheWaitForOtherClients` showed that.

**Cost.** A request that pauses for over 1 ms, such as a large upload on a slow link, costs one system call and a few ACKs. A request that arrives at once costs neither.

**Test.** `TestRequestInSeveralWritesDoesNotWaitForADelayedACK`.
