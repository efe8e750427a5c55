# Naming the writer of each version in four bytes

## Problem

A poisoned artifact must be traceable to an access key, also after that key is deleted. An ID has 20 bytes or more, which would be 60 GB for 3 billion objects, on each of three replicas.

## Options

| Option | Bytes in a version | Drawback |
|---|---|---|
| The ID itself | 22 | Size |
| A number or a hash that the cluster map resolves | 4 to 6 | The map must keep every deleted key for ever, and the root key is not in the map. A hash also makes the controller refuse an ID that collides |
| **A number that the shard resolves** | 4 | One index entry for each writer in each shard |

The last one needs no coordination: the entry is in the same log record as the first version that uses it, and it moves with the shard. The number is a 16-bit hash of the ID, and
a collision takes a 32-bit one, so one lookup finds it and no counter is stored. After a writer's first two writes in a shard, a create costs one lookup in a Go map.

The one trap is that these entries are shared between keys. A decision that waits for a backend read holds only its own key, so "this number is free" may be stale
when it resumes. The shard therefore remembers every number that any decision has staged.
