# Bug 1751: an owner that has no route to the witnesses keeps its shards (open)

**Found by** an independent model, from the limits in [the design](../unprotected-answers.md#what-remains). It shows in the simulator, and was not tried on processes.

**How it shows.** One of three metadata servers is cut from the storage servers and the other metadata servers, and the storage servers are cut from the backend.
A delete of one of its keys got no answer in 60 s, although the other metadata servers reach every witness. That breaks P5. Nothing is lost.

**Cause.** Since the fix of [bug 1310](bug-1310-unprotected-answers.md), its answers wait for a round, which no member or backend server can relay.
It still renews its lease, and the gateways reach it, so the controller leaves it its shards.

**Fix, not tried.** The owner gives up its lease once its answers are held, if another member's rounds succeed. Only the backend can tell it that, so the map or the leases need a field.
Without that condition, an outage of all witnesses would also end every read, since no seal could succeed.

**Test.** `TestOwnerWithoutARelayToTheWitnessesBlocksNoKey` is expected to fail. `TestOwnerThatReachesNoWitnessBlocksNoKey` passes without the last cut.
