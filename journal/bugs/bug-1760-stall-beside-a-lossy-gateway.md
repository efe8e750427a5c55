# Bug 1760: one stall empties a healthy owner while a gateway loses packets

**Found by** an independent model at d1e79b17, on processes. The fix of [bug 1371](bug-1371-lossy-zone.md) had caused it, and no release has it.

One of three gateways lost 15% of its packets. Three of eight stalls of 0.4 s then cost an owner its shards, against none of four without the loss, or at c647f681.

**Cause.** The median no longer included the lossy gateway, but each member's own ratio did, and so exceeded the limit in every second. Two late pings at one more gateway then formed a majority.

**Fix.** Each gateway of that majority must itself have seen the limit's ratio in three seconds. The answers after one stall span at most two. None of eight stalls then moved a shard.

| Not built | Why |
|---|---|
| Five seconds at each gateway | One gateway sees 5% loss in only 64% of the seconds, so such an owner would be found later |
| Ignoring a gateway for which most members are late | Its four targets may be mostly in its own zone |

**Cost.** Beside a lossy gateway, stalls in three of eight seconds make a member slow. Without one, that takes five.

**Test.** `TestOneStallBesideALossyGatewayIsNotSlowness`.
