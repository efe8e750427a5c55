# Bug 1340: parallel restores filled a correctly sized cluster (fixed)

**Found by** an independent model. Eight commands at once stored 1.2 GiB where the data needed 750 MiB, and all failed for lack of space, as did each repetition.

**Cause.** Each command copied 16 shards at a time in a random order, so many shards were copied several times. No volume is collected until all shards are restored (R51).

**Fix.** A command claims a shard from the controller before it copies it, renews that every 2 s, and ends it after a failure. It waits for the shards of others, and takes them over 15 s after their last renewal. The claims are in memory: a new controller learns them from the renewals, and a lost one costs only a second copy, so R51 is unchanged.
The cost is one call for each shard, and a wait of up to 15 s when a killed command is repeated. The bodies of an interrupted copy still stay, which is [bug 1471](bug-1471-interrupted-restore-keeps-bodies.md).

**Test.** `TestParallelRestoresCopyEachShardOnce`.
