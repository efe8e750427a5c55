# Bug 58: during an overload, an owner behind a cut link was sealed again and again

**Found by** an independent model, reading what the tests leave out.

**How it showed.** On real processes, with a saturated backend and one cut link, the same metadata server was sealed about every 3 s. In the simulator, with saturated owners, a light client waited for up to 20.5 s in 8 of 8 seeds.

**Cause.** The sealed server joined again through a relay before its shards had been assigned. Its new incarnation had no failed probe yet, so it counted as reachable, and got them back.
In the simulator, controllers also resigned in turn, as in [bug 55](bug-55-relays-for-every-call.md).

**Fix.** Shards go first to members that have answered a probe, or whose address is not known to be silent. Then they go to the other reachable ones, slow ones included, and only then to an unreachable one.

**What failed.** Omitting every member that has not answered a probe gave all shards of a new cluster to its first controller, and then moved most of them. `TestNewClusterAssignsEachShardOnce` caught that.

**Tests.** `TestShardsOfASealedMemberAvoidItsUnreachableSuccessor` failed before the fix, and `TestLightClientsAreServedBehindACutLinkDuringAnOverload` fails at `7f9a478`. The fault suite has the scenario "cut link during an overload".
With this fix and that of bug 55, the 8 seeds above have a longest outage of 6.7 s, and 32 others 7.7 s.

**Cost.** None.
