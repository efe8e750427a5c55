# Three copies for each bucket

**Problem.** Two of twelve storage servers took 3.5% of the objects with them, and a zone and a disk made 12 to 19% unreadable. A registry needs a third copy, and a cache of 24 TB should not pay for one.
[Replica lists](replica-lists.md) existed. Volumes mix buckets, and nothing could change a volume's number of replicas.

## Where the count lives

| Option | Result |
|---|---|
| A field of the volume, and a second dimension in each batcher, target list, packer and size table | Five structures change, one of them on the path of every write |
| **Part of the class: six lifetimes for each count** | Chosen. Everything that is kept for each class separates the counts without a change, and a volume of an earlier format has two copies |

A gateway with an old map, or an upload that began before the change, would still store two copies. So owners refuse such a pointer, as for a condemned volume, and the gateway's existing second upload handles it (R39).
A class that no bucket uses has no open volume. Otherwise a cluster with only three-copy buckets would keep empty pairs, and the loss of such a pair would be reported as unavailable volumes.
Reading the code showed that a write in progress would then wait 10 s for a class that never returns, so it takes the other count.

## Conversion

| Option | Cost for a bucket that shares its volumes |
|---|---|
| A third replica for each volume with a row of the bucket | One sequential copy, but a bucket of 100 GB beside 24 TB would take 24 TB, and two copies could never be restored while one neighbor has three |
| Condemn each mixed volume | Exact, and no new scan. But it rewrites the 24 TB, with a logged decision for each object |
| Relocate only the bucket's pointers | Exact. But three billion objects take three billion decisions and three written copies, where one copied replica would do |
| **A volume follows most of its live bytes, and the minority is relocated** | Chosen. Each of the two large cases takes the cheap path |

The rows of R22 give the bytes of each bucket in each volume, so no scan is needed to decide. A relocation of the minority leaves its rows in place: dropping them is safe only because a condemnation is final, and a copy count is not.
So a volume whose majority goes to two copies while a neighbor keeps three cannot be demoted, and is condemned instead.

A demotion takes two maps. `spec/copies.pml` has a counterexample for a confirmation that precedes either the first map or a bucket's latest change. The removed replica needs no new rule: it hands over like a moved one.

## When a write gets two copies

With exactly three hosts, every complete volume depends on each of them, so three empty standbys of two replicas stay open. The gateway's ranks would have sent a batch there after one append of 50 ms, or whenever the only complete volume was full.
It now waits unless each complete volume has a server that is unreachable, failing, full, or has stored nothing for 2 s. For the same reason the collector never seals the last complete open volume.

## Measured

Real processes on one machine, with `copies = 3`.

| Fault | Result |
|---|---|
| Two of 12 storage servers are destroyed under load | All 30,000 objects were read, `tenure fsck` found no problem, and no request failed |
| One of three zones is destroyed, and then a storage disk before repair | All of 2,000 sampled objects and 2,468 writes during the faults were read, and no request failed |

The first run of the second reported two unavailable volumes: empty pairs that had been opened before the first bucket existed. A cluster without buckets now opens volumes of its default count.

CPU of all servers for each write, at 8,000 creates/s of 8 KiB on six cores, in three alternating runs:

| Comparison | µs for each write |
|---|---|
| Two copies, before and after `246f4a6e` | 347, 353, 345 against 369, 343, 342 |
| Two against three copies, later | 310, 322, 355 against 341, 345, 348: 1.07 times by the medians, and at most 1.10 in a pair |
