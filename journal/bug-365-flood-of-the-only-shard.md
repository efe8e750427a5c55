# Bug 365: a flood of the only shard delays another client's keys beyond 10 s (open)

**Found by** the simulation, in 2 of 3,000 new seeds. `d912af2` has the same results for both.

**How it shows.** Seeds 33701326 and 33702094 have one shard, and another access key overloads the metadata servers for 12 s. Some keys get no definite response for 11.6 and 10.6 s, which breaks P5. No answer is wrong.

**Cause.** Unknown. In both runs, the controller takes the overloaded owner for slow, and moves the shard.

**Left to try.** No fix was attempted. Trace the attempts of one such request, and repeat the case on real processes.

**Test.** `TestFloodOfTheOnlyShardStarvesNoOtherClient` reports both seeds without failing.
