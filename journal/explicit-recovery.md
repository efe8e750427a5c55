# Recovery is a command on stopped disks

## Problem

`--accept-loss` was a start flag of two roles, with five meanings: join beside one disk, merge old disks, serve slots without their import, adopt a layout without a peer's evidence, and give up observations.
Each was a branch in a running protocol, decided by one server from the peers that happened to answer. Bugs 172, 273, 276, 361, 363, 377 and 378 were mistakes in those branches.
The flag also stayed in unit files, printed nothing before it acted, and was prescribed for four outages in which nothing had to be lost.

## Options

| Option | Verdict |
|---|---|
| Keep the branches, and enable them by a file that a command writes | Removes only the flag. Loss counts, abandoned sets and the poll for layouts remain |
| **Plan from all stopped disks, and replace each disk's records** | Chosen. The planner sees every layout and lineage at once, and the servers then start like those of a new backend |
| Rewrite the disks in `apply` | A command that runs as root would create files in the value logs, and a second plan would inspect rewritten disks. So `apply` leaves a file, and the server makes one commit at its start |
| Delete the witnesses' observations | Not needed: an observation names an epoch, and all epochs rise above those. Keeping them lets a repeated plan print the same losses, and a late storage disk needs no edit |

## Design

- The plan takes the newest layout. For each slot it finds the set with the highest epoch of which some disk has a complete copy. If that is not the assigned set, the slot switches from it.
  Assigning the slot back to the older set was the first idea. It loses writes, since a target serves a slot before it has stored the end of its import.
- Each disk gets empty lineages, and memberships that name the planned disks. Until a server has merged those, none may be empty or excluded.
  Otherwise a failed mount at the first start would let that disk return later with ballots and maps that were given up.
- The order for the loss map is a key beside the maps, and is never deleted, because deleted keys may return. It is pending while `LossAcceptedAt` is not above its version.
  A snapshot from between `apply` and the first start has that key too, so a metadata server commits nothing if a storage disk has used a later map.
- The map lists the volumes that storage servers still have, so the commit waits for every storage server of the plan. The flag took those that happened to answer.

`tenure merge-disks` keeps the one lossless meaning on backend servers. It is a call to the waiting processes, lasts for one catch-up, and raises no loss count. So clients still compare the lineage.
A start flag was rejected for the reasons above.

## What is gone, and what stays

Gone: raising loss counts, `backend.accept_loss`, `backend.abandon_set`, the partition `losses`, the exit of clients after a loss, the poll of layouts before it, and the three branches for imports, switches and layouts.
Stored loss counts are still compared and inherited, since the witnesses of an upgraded cluster may keep observations of the writes that it gave up.

## Wrong guess

The last disk of three, complete after a restart, was expected to need only the merge. The witnesses refused it: its lineage lists a peer's commits only two anti-entropy rounds later, so it cannot show that it has them.
That case needs `tenure recover`, which then loses nothing, and its report says "may lack".

## Cost

Every node stops, also for the loss of one replica set of many, and the configuration file changes on every host. Requests cost nothing more. A start of a metadata server makes one more list.

## Tests

`TestRecoveryFromRandomDisksKeepsWhatItPromises` recovers from random snapshots that were taken while slots moved. A plan that reports no loss must keep every key.
In the simulation, `TestNeedlessRecoveryUnderLoadLosesNothing` checks the clients' history across a recovery of current disks. `test/identity/recover_test.go` runs the commands on processes.
