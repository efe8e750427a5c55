# Bug 1400: a gateway without a backend quorum never takes the map from the controller

**Found by** an independent model at c647f681, in a history check on processes. It breaks P5.

Three hosts had one node of each role. The link between the two hosts without the controller was cut, and the third host's backend server was killed.
The controller sealed both other owners, and served every shard after 2 s. The gateways of the other hosts reached it, but kept their old map, and answered 503 for all 25 s of the fault.
That showed in 6 of 8 rounds. If the one working metadata server was an ordinary owner, the longest request took 2.3 s in 7 rounds.

**Cause.** Both routes to a map fail.

- `follower.selectSource` takes the controller only if no owner is responsive. The sealed owners answer with stale maps, and `failedSource` remembers one of them, so the follower alternates between the two.
- `relayingStore.routeRead` draws two members anew for each read, and a third of the draws has only sealed ones. A load needs the list and every missed delta, and keeps no progress. So each further map makes it less likely to succeed.

Storage servers use the same follower.

**Fix.** A follower avoids every source that has failed in the last five poll intervals, and takes the controller or a dedicated member once no other owner is left.
A relayed read also goes to the member that executed the previous one. Sending each read to all members would multiply the backend's load by their number.

**Cost.** While every owner fails, followers call the controller. Each returns to an owner within 5 s of that owner's recovery.

**Test.** `TestFollowerGetsMapsWhileOnlyTheControllerReachesTheBackend`.
