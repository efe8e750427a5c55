# Bug 408: a side with most servers and no gateway keeps its shards (open)

**Found by** a model, in the random partitions of [bug 407](bug-407-arbitration-winner-without-gateways.md). Nothing is lost.

**How it shows.** A partition separates two of three metadata servers and three of five storage hosts from every gateway. Both sides reach the backend servers, which cannot call either side.
On real processes, with the controller on that side, keys were unavailable until the run ended (18 s), and also with `43cfe07`.
It is 28 of the 29 simulated outages over 10 s that remain after the fix of bug 407. The other had half of the metadata servers on each side, and took 11 s.

**Cause.** The controller reaches most members, so it does not resign. The gateways' side has too few storage hosts to win an arbitration.

**Attempts.** None for this bug alone. Bug 407 lists one in which a controller without gateways resigns: it left 27 such outages, and delayed another recovery by 27 s.

**Left to try.** Arbiters that no gateway reaches could leave the count. The other side cannot call them, so they would have to say so through the backend, which changes a stored format.

**Test.** `TestShardsLeaveAMajorityThatNoGatewayReaches` is expected to fail.
