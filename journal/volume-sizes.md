# Volume sizes

## Problem

With volumes of 256 MiB, the limit of 100,000 stopped all writes at 2.9 billion objects. 30 billion objects are 276 TB, or a million such volumes, and every shard has a row for each.

## Options

The counts are for the first fill of 400 disks of 1.7 TB with 276 TB. Only that of the last option was measured.

| Size of a new volume | Volumes | Objection |
|---|---|---|
| A 128th of the disk | 21,000 | A cache of 50 GB on such disks would fit into its open volumes, and free nothing for most of its life |
| What fills in a day | About 21,000 | Churn at a high rate gets the largest volumes, although it stores little. A new controller does not know the rate |
| A 128th of what a server holds | 120,000 | Growth costs 128 replicas for each factor of e, and data that is never deleted keeps them |
| A 32nd of what a server holds of the class, up to a 128th of the disk | 48,800 (4,880 on 40 servers), and about 21,000 after a turnover | Built |

A server has three or four open volumes of a class, so they take about a tenth of that class while disks are under a quarter full, and 3% of a disk afterwards. Below 8 GiB per server nothing changes.
The size of a class is the capacity of its sealed volumes, which the map has. Restarts seal volumes early and would inflate that without bound, so the servers' used bytes cap it.
The limit of 16 GiB keeps one copy at 4 minutes. The limit of volumes is now 250,000, which allows 2,000 such servers.

A `volume_size` in the file stays a fixed size. Reading it as the start of the growth would have helped old files without an edit, but would override an operator's choice.

## Space overhead

`scripts/steady` ran a cache of 1 GiB on three storage servers, at 1,600 writes/s for 400 s, which is five turnovers. To fit the disk, the build had every size divided by 64: volumes grew from 4 MiB, so this stands for a cache of 64 GiB.
`interval` was 1 s and `grace_period` 5 s. Each row is one run on a busy machine, so its latencies say nothing.

| Volumes | Sealed volumes at the end | Largest disk use in each later sixth | The cache's size | Disk use 60 s after everything had expired, under 20 writes/s |
|---|---|---|---|---|
| Fixed, 4 MiB | 166 | 2,304 to 2,345 MiB | 99% | 31 MiB |
| Growing, to about 20 MiB | 49 | 2,363 to 2,481 MiB | 100% | 23 MiB |

Growth costs 2 to 8% more disk here, for under a third of the volumes. The highest ratio of stored to live bytes was 1.14 with growth, and 1.12 and 1.16 in two runs without.
In the last 50 s of the fixed run, 3,944 requests timed out, while the machine's load average was about 300 on 32 cores. The cause was not traced. A run of 205 s on six separate cores had no failure.

No volume of 16 GiB was written. Instead a build that starts each extent just below 4 GiB passed `tenure bench check`, a drain and `tenure fsck`, with small and large objects.

## What large volumes changed elsewhere

- **Headroom** came from `volume_size`. A server now takes four times its largest volume, which also stays right after the setting is lowered.
- **A copy** that failed, or lost its controller, drew a new target and began again. It now continues on the server that has a part, for as long as that part grows.
- **An open volume** whose class has shrunk would hold up to 16 GiB of garbage under a trickle of writes. It is sealed once it is four times too large.
- **Small volumes** are merged once they are a twentieth of all. A rolling restart now seals that many early, and each merge scans the index. So a merge may scan a million entries for each volume, and no more.
- Offsets and sizes were 64-bit throughout, and scans, scrubs and copies work in steps of 1 MiB.

**Costs that remain.** After a crash, a server reads its open volumes, which have no catalog: up to 50 times as many bytes as before. A repair takes at least the copy of one volume.
