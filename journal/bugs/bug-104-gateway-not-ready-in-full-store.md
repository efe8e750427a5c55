# Bug 104: a gateway that started in a full store never became ready

**Found by** an independent model, testing clients behind HAProxy.

**How it showed.** After the gateways of a full store were restarted, each answered `/readyz` with 503. The load balancer removed them all, so the deletes that would have freed space could not arrive.

**Cause.** A starting gateway was ready only after it had stored one byte.

**Fix.** A test write also counts if it is refused for lack of space, or if it times out while the map has volumes and none is open, as with one storage host left. Both hold for every gateway alike, and reads and deletes work.

**Tests.** `TestGatewayThatStartsInAFullStoreIsReady` and `TestGatewayThatStartsWithOneStorageHostIsReady`. Both failed before the fix.

**Cost.** With one storage host left, a starting gateway needs about 10 s to become ready.
