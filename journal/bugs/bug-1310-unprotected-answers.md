# Bug 1310: writes that were answered unprotected are lost in a rollback, with every witness intact

**Found by** an independent model, testing suspected losses on real processes.

**How it shows.** The storage servers and one backend server stall for under a second, while deletes and creates of empty objects are acknowledged. After a power loss the other two backend disks start on snapshots.
The status is healthy, the deleted keys exist, and the created ones can be created again.

**Cause.** `releaseBatches` sent a batch's answers once its copy and one round had failed. Seals, and the creation and deletion of buckets, also continued after a failed round.

**Fix.** From cluster version 13 they wait for a successful round. A round without a majority of the five witnesses succeeds on three of six, or on two hosts in a smaller cluster, and a check awaits a server of each such set.
[The decision](../unprotected-answers.md) has the options that lost, the exceptions and the model.

**Cost.** A healthy commit has no further call or wait. An owner that is cut from all storage servers holds its answers until it has a relay: the longest request took 2.2 s in two runs of that fault scenario.
Writes and takeovers stop beside four of the six witnesses, or with one storage host left of three or more, where they used to continue.
[Bug 422](bug-422-start-beside-a-lost-host-and-a-dead-witness.md) grows: a start waits beside 20 triples of servers instead of 10, and beside two hosts of four or five storage servers.

**Tests.** `TestDeleteDuringAStallOfAllWitnessesIsRefusedOrOutlastsARollback` failed before. `heldanswers_test.go` in the simulation covers P5, seals and the check, and `test/mutants/heldanswers_test.go` has seven mutants.
