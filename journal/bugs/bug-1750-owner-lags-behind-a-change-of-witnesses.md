# Bug 1750: a write is lost in a rollback if its owner had not read a change of the witnesses (open)

**Found by** an independent model, from the probes `PROBE_OWNER_LAGS` and `PROBE_OWNER_SKIPS_A_MAP` of `spec/reserve.pml`. It shows in the simulator, and was not tried on processes.

**How it shows.** One of seven storage servers is drained, while the link between the controller and an idle owner is cut. All storage servers but that one and two other witnesses stall, and a delete is acknowledged.
All power fails, the backend starts on snapshots from just before the delete, and those three servers stay down. The cluster serves, and the key exists.
That happened in 16 of 30 seeds, and in none of 30 without the drain. Without the cut, it happened in none of 40.

**Cause.** The owner's round had a quorum of the list in its own map. The check reads the snapshot's map, in which only two of those three are witnesses, so it does not wait (R35).
By the model, a join, a repair, or a map that the owner skips has the same effect. Earlier releases have that gap too.

**An attempt.** `ProtectCommit` called `Watcher.Refresh` before its round, and no seed of 30 then lost the delete. It was not kept:

- It is incomplete. The rounds that release log copies (`ObserveMap`, renewals and checkpoints) keep the old list, and `ObserveMap` runs inside the watcher, so it cannot refresh. A refresh also skips maps.
- An idle owner's delete took 3.4 ms instead of 2.8, and `TestReleasePausesAShardBriefly` failed with 100 ms against its limit of 95.
- Each such answer would depend on the map's replica set, and on the round before a new map's adoption.

| Left to try | Obstacle |
|---|---|
| Beside every round, read the deltas after the owner's map, and require each list that they produce | One more backend read for each round. If only the log's replica set is rolled back, the check may read a map that is later than the round |
| Four of the old six witnesses store a pending change, and then decline rounds on earlier maps | It needs a stored field, and an exception to replace three dead witnesses |

**Test.** `TestDeleteJustAfterTheDrainOfAWitnessOutlastsARollback` is expected to fail, and checks the same seed without the drain.
