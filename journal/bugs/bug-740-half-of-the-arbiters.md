# Bug 740: a restarted server with links to half of the storage servers leaves an unreachable controller in place (fixed)

It is what remains of [bug 380](../liveness.md), and has shown only in the simulation. The only member accepts no calls. A second metadata server starts, and has direct links
to exactly half of the arbiters. It campaigns only if a gateway reaches its side, and gateways ping only the first half of the arbiters. With links to the other half it sees no gateway.

**Fix.** Gateways ping every arbiter that they reach, at most seven, and only during a partition. Since a challenger must be strictly better than the controller, that cannot cause mutual seals.

**Tests.** `TestRestartedServerWithLinksToHalfOfTheStorageServersEndsAnOutage` requires service within 10 s with either half, exactly one election and one seal, and then 40 s without any.
It replaces a case that forbade every election in this shape, and so required the outage. The other case of that test remains as `TestServerThatAcceptsNoCallsDeposesNoController`.
