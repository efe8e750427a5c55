# One table of liveness, and a controller that is chosen by its reach

## Problem

A member's observation had 13 booleans and 10 times, and the controller read them from five places while it decided. `findReasonToResign` had five cases. Three further rules, a penalty of 15 leases and a
breaker for livelocks existed only to stop an oscillation that those caused. [Bug 380](bugs/bug-380-partitions-that-arbitration-does-not-resolve.md) and [bug 408](bugs/bug-408-majority-without-gateways.md) had resisted eight prototypes.

The common cause was that a controller resigned **blind**. It knew that it was badly connected, and not whether anyone was better. Arbiters could compare two servers only if one of them reached most arbiters.

## Decision

`liveness.Table` holds the evidence, and one function derives a state from it. `liveness.Plan` is a pure function of the map and a snapshot, with 67 scenarios as data.

Every side of these partitions can read the map. So each server measures only its own links, the controller publishes its result, and a server with a strictly better one campaigns.
Nobody resigns for a partition. A total order cannot cycle, so these went: `isCutInherited`, `isLastResort`, the penalty, `recordHandover`'s detection of livelocks, relayed probes, votes about pairs, and the planner's `IsCutOff`.
A healthy cluster now sends the arbiters nothing.

The four expected failures of the two bugs passed in the first run. So did all but two of the package's other tests, unchanged; those two found mistakes in the port.
Two new tests draw lasting partitions. In 150 seeds each, the side with the gateways served every key within 10 s, and elections and seals ended within 20 s under any mix of cuts. CI runs 20 seeds.

| Question | Chosen | Alternative |
|---|---|---|
| How does a transient fault not move the role? | The controller counts a link that worked once in a lease, and a candidate one that worked throughout | Equal windows: after two storage servers return, whoever measures first would win. Not built |
| When is reach measured? | After a sign of a partition | Always: simpler, but it loads a cluster whose takeover is already slow, which a test forbids |
| When does a member run behind a cut? | After three renewals without an answer, less one half for each list without one | Two in total: a dead member's late batches kept two observers measuring, with 46 calls against a limit of 12 |
| May one gateway's report isolate a member that a relay reaches? | No | It did. A cut between two hosts then caused a takeover only if one of them had the controller. Under a flood, that takeover could cost the successor its lease, and keys over 10 s |

**Left as it was.** `hasOtherRecentlySlowMember` still stops a series of handovers between slow controllers. The transport's health, the backend's heartbeats, the breaker and the planner's view of storage servers stay separate:
they answer how to route, who has caught up, whether to give up one's own lease, and where to put data. The table reads the first of them.

One outage remained, as [bug 740](bugs/bug-740-half-of-the-arbiters.md).

## Roles

The proposal was to dedicate four members from 24 on. A cluster of 24 owners at 200,000 writes/s would then have 10,000 for each, where the measured machines saturated at 9,000. Even one dedicated member raises the
fullest owner from 11 to 12 of 256 shards. A separate planner costs no shard, so that starts at 16. Dedication starts at 48, where it costs 8%. Neither threshold was measured against another.

In the simulation of 300 processes whose metadata servers handle 1,400 messages/s, probing all 60 members in every tick got the controller and a standby marked as slow. So a dedicated member is never marked,
and healthy members share 128 probes a second. That one budget replaces the switch at 48 members. With the planner elsewhere, the idle controller has 520 calls/s there, against 1,082.
