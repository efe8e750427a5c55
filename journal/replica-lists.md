# Replicas as lists

**Problem.** Two copies were built into the types: `Servers [2]string`, `Disks [2]DiskID`, one `FormerServer`, and `1-index` or a partner in about 20 files.
The loss of two of twelve storage servers lost 3.5% of the objects, and only a third copy can prevent that.

## The type

| Option | Result |
|---|---|
| Parallel slices of servers and disks | Decodes old bytes without code, but nothing keeps their lengths equal, and `Volume` grows by 16 bytes |
| One list, with a former server as a replica's state | Every append, read and count would have to filter it, and one that forgets sends an append to a former server |
| A fixed array of three with a count | Comparable and free of aliasing, but each volume pays for three replicas and two former servers, in every process |
| **`Replicas []Replica` and `FormerServers []string`** | Chosen. A volume takes 80 bytes in place of 96, and successive maps share its lists, which take 48 more for two replicas |

Sharing makes a write to a list a change of published maps. Each transition therefore builds a new list, and a property test encodes every earlier map again after random transitions.
`Volume` is no longer comparable, so a test checks by reflection that `Equal` and the codec cover each field.

The stored form keeps the old array and appends one element, so no format needs a migration. That costs a handwritten conversion to a generated type, and one byte for each volume.

**No change of behavior.** With that byte left out, 150 simulated seeds had the same trace hash before and after `6b56396b`.

## What three replicas changed

Acknowledgement by all replicas keeps R18 as it is: one sealed replica stops every append, and one caught-up replica has every acknowledged record. A quorum of two would have needed a merge for every copy.

| Found by reading | Change |
|---|---|
| A volume had one pending move. If that replica's host was lost and no other host was free, it blocked the repair of a second replica that had a target | The most urgent move that has a possible target |
| Moves were ordered by their reason, so a volume with one copy left could wait behind those with two | Among the moves that restore a copy, the fewest copies first |
| A refill asked the replicas in the order of the map, and would pay a timeout for each volume while the first was silent | Reachable replicas first |
| One former server allowed the repair of only one of two dead replicas beside a survivor that had restarted | A former server for each replica but one |
| The map does not know which kept replica a partial copy has read | It counts as assigned only if all kept replicas are on their assigned disks |

A third of the simulated runs allocate three replicas. 4,600 seeds at `783f1be4` passed, and about one in 14 of the first 600 moved a replica of such a volume.
Those runs still lose the data of only one server, since they also have volumes of two replicas. Directed tests lose two.

**Not built then** (see [three copies](three-copies.md)). No setting selects three replicas, and no transition changes a volume's count. So a volume that was allocated with two, as at a first start, keeps two, and one of three on exactly three hosts cannot be drained.
A gateway does not prefer the volumes with more replicas. The collector's estimate of relocatable space, and the wording of the status, assume two.
