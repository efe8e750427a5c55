# Bug 1431: a recovery cannot be repeated after only some nodes have started

**Found by** an independent model, on processes of c647f681.

After a recovery, one host's nodes started, and another's did not. The next `tenure recover` was refused with "the directories have different cluster IDs", although each had the new ID. A power loss during the first start did the same in two random runs. Once every node has started, the repetition succeeds.

**Cause.** A stamped directory keeps its original `Description` until its first start, and `Plan.checkOneCluster` compares only the ID in that.

**Fix.** A description has the ID of its stamp too. A plan counts the directory toward that cluster if another directory has run there, and the next stamp keeps that, so the command can be repeated. Accepting every predecessor's ID lost: it would admit a backend disk that the first recovery has given up.

**Test.** `TestRecoveryIsRepeatedAfterOnlySomeNodesHaveStarted`, and `TestRecoveryRefusesABackendDiskThatHasMissedAnother` for the limit.
