# Bug 408: a side with most servers and no gateway keeps its shards

**Found by** a model, in the random partitions of [bug 407](bug-407-arbitration-winner-without-gateways.md). Nothing is lost.

**How it shows.** A partition separates two of three metadata servers and three of five storage hosts from every gateway. Both sides reach the backend servers, which cannot call either side.
On real processes, with the controller on that side, keys were unavailable until the run ended (18 s), and also with `43cfe07`.
It is 28 of the 29 simulated outages over 10 s that remain after the fix of bug 407. The other had half of the metadata servers on each side, and took 11 s.

**Cause.** The controller reaches most members, so it does not resign. The gateways' side has too few storage hosts to win an arbitration.

**Attempts.** None for this bug alone. Bug 407 lists one in which a controller without gateways resigns: it left 27 such outages, and delayed another recovery by 27 s.

**Fix.** A controller that no gateway reaches says so in the map, and any server that a gateway reaches then replaces it: see [liveness.md](../liveness.md).

**Tests.** `TestShardsLeaveAMajorityThatNoGatewayReaches` failed before the fix. `TestSideWithTheGatewaysGetsEveryShard` draws such partitions.
