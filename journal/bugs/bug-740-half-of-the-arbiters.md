# Bug 740: a restarted server with links to half of the storage servers leaves an unreachable controller in place (open)

It is what remains of [bug 380](../liveness.md), and has shown only in the simulation. The only member accepts no calls. A second metadata server starts, and has direct links
to exactly half of the arbiters. It campaigns only if a gateway reaches its side, and gateways ping only the first half of the arbiters. With links to the other half it sees no gateway.

**Not tried yet.** Gateways could ping every arbiter. Since a challenger must now be strictly better than the controller, that can no longer cause mutual seals.
`TestServerThatMostStorageServersCannotCallDeposesNoController` forbids any election in this shape, so it would need a replacement that allows exactly one.

`TestRestartedServerWithLinksToHalfOfTheStorageServersEndsAnOutage` is expected to fail.
