# Bug 1400: a gateway without a backend quorum never takes the map from the controller (open)

**Found by** an independent model at c647f681, in a history check on processes. It breaks P5.

Three hosts had one node of each role. The link between the two hosts without the controller was cut, and the third host's backend server was killed.
The controller sealed both other owners, and served every shard after 2 s. The gateways of the other hosts reached it, but kept their old map, and answered 503 for all 25 s of the fault.
That showed in 6 of 8 rounds. If the one working metadata server was an ordinary owner, the longest request took 2.3 s in 7 rounds.

**Cause.** Both routes to a map fail.

- `follower.selectSource` takes the controller only if no owner is responsive. The sealed owners answer with stale maps, and `failedSource` remembers one of them, so the follower alternates between the two.
- `relayingStore.routeRead` draws two members anew for each read, and a third of the draws has only sealed ones. A load needs the list and every missed delta, and keeps no progress. So each further map makes it less likely to succeed.

Storage servers use the same follower.

**Fix, not tried.** Remember every source that has failed recently, and take the controller once all owners have. Keep the relay that last answered, and try the other members before a read fails.

**Test.** `TestFollowerGetsMapsWhileOnlyTheControllerReachesTheBackend` is expected to fail.
