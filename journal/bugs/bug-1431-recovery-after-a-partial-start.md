# Bug 1431: a recovery cannot be repeated after only some nodes have started (open)

**Found by** an independent model, on processes of c647f681.

After a recovery, one host's nodes started, and another's did not. The next `tenure recover` was refused with "the directories have different cluster IDs", although each had the new ID. A power loss during the first start did the same in two random runs. Once every node has started, the repetition succeeds.

**Cause.** A stamped directory keeps its original `Description` until its first start, and `Plan.checkOneCluster` compares only the ID in that.

**Test.** `TestRecoveryIsRepeatedAfterOnlySomeNodesHaveStarted` is expected to fail.
