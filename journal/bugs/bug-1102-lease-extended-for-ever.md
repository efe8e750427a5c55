# Bug 1102: a member whose every put outlasts its lease keeps its shards

**Found by** a simulated check of P5 for the extension of [bug 790](bug-790-batches-block-the-liveness-lane.md), under which one batch may take 3.2 s. Every put of one member was delayed, and its other calls were not.

| Delay | Before | After |
|---|---|---|
| 1 to 2 s | It keeps its shards | The same |
| 2.5 to 3.1 s | It mostly kept them for ever. A write waited for up to two puts, and clients with a timeout of 3 s had no answer for over 10 s | They move after 3.4 to 6.0 s |
| 3.5 s to an hour | They move after 3.5 to 4.2 s | The same |

Each delay ran once for a controller and once for another member, with and without slow puts of maps.

**Cause.** Each renewal granted the whole extension again.

**Fix.** A member whose batch has needed the extension gets none for three leases. Counting every use of it lost on paper: an overloaded link makes a lease suspected all the time, which would have brought bug 790 back.

**Left.** Puts of just under the lease cost a write up to 4 s. In one of four runs with 2 s, a client with a timeout of 3 s then failed for over 10 s.

**Test.** `TestMemberWhosePutsOutlastItsLeaseLosesItsShards`.
