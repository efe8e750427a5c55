# A cache that is larger than its disks

## Problem

The [run at `b6ca44ba`](where-the-time-goes.md) gave a cache of 1,529 GiB to 157 disks of 23.7 GiB. Two copies are 82% of that. But each server kept four volumes of up to 650 MiB as headroom,
and volumes were 95% live, so the disks were full at 98% of the cache's size, before it had evicted anything.

| Second | Used; free, GiB | Servers without space | What happened |
|---|---|---|---|
| 1,000 | 3,057; 263 | 9 | 205,000 writes/s |
| 1,020 | 3,142; 84 | 77 | Space is short, so every volume that is less than 95% live qualifies. Condemned volumes enlarge the headroom |
| 1,040 to 1,130 | 3,157; 2 | 150 | No write succeeds. The last servers with space get all appends, stop answering, and are taken for down, so reads fail too. 4,000 almost empty volumes are opened and sealed |
| 1,123 | | | We lower the size to 1,330 GiB. Writes resume |
| 1,240 | 2,953; 72 | 100 | A second collapse, with 2,726 GiB live. We lower the size to 1,000 GiB |
| 1,280 to 1,940 | From 2,321 to 2,666 | From 0 to 87 | 2,100 GiB are live. Owners relocate 20,000 to 50,000 objects/s, and 5,000 to 7,000 volumes stay condemned. The median doubles |
| 1,960 | 2,702; 14 | 139 | A third collapse |

Two things were wrong.

- **The cache waited for its size, although the disks were full.** Evicting costs nothing, and it was never tried.
- **Collection copied the cache.** It condemned volumes that were 94% live. Every shard points into every volume, so none is freed until the slowest shard has finished a scan that moves a twentieth of its objects,
  and a shard that changes its owner starts again. Until then both copies take space, and the volumes of replaced manifests wait behind them. All those objects would have been evicted within a quarter of an hour.

## Options

| Option | Result |
|---|---|
| Refuse a cache size that does not fit | Not built. Other buckets grow, servers are lost, and the headroom follows the volumes, so a size that fits today does not fit tomorrow |
| Free a condemned volume shard by shard, or in smaller sets | Not built. It shortens the stall, and still copies 94 bytes to free 6 |
| Evict whenever space is short | Not built. At that point half of the servers were already full |
| **Give each cache a second limit, from the disks** | Built. The CLOCK then runs at that limit as it does at the size, so what is read stays |

With it, a shortage no longer lowers the threshold for the volumes of caches.

The limit is the cache's size, plus what it has evicted since the volumes were counted, plus the surplus of the disks. Each term has a reason:

- **Evictions since the count** have not shown up as free space yet. Without them, each round would evict the same deficit again.
- **The surplus counts the map's volumes,** and not the servers' used bytes, since a server takes minutes to delete a large volume. A volume without live bytes counts as gone.
- **Only the servers that answer count,** with both their space and their volumes. So an outage does not look like full disks.
- **The copies that a repair would make count too,** up to a twelfth of the space. A restart thus costs a cache that is at the limit of its disks up to that much, and any other nothing.
- **Each cache may use a whole surplus.** A share by size would evict a small, growing cache beside a large one, on half-empty disks.

Other buckets had [the second problem](bugs/bug-1106-shortage-prolongs-itself.md) too. [The inflow to the last servers](bugs/bug-1107-inflow-to-the-last-servers.md) is still unbounded.

## What failed

A slack of a tenth. In the simulator, with three disks of 16 MiB that turn over in 400 s, writes got 507 within 40 s of the first eviction. A condemned volume enlarges the headroom by up to a sixteenth of a disk, which left too
little for the delay of four rounds. With an eighth, eight seeds had no refused write, no relocation and no miss of a key that was read, and the cache held 81 to 85% of the space for clients.
With bodies whose padding wasted a third of each volume and a turnover of 1,600 s, it held 70 to 73%, and was writable too (one seed).

The first version ignored a pending repair. It ran at `8db27dc0` on 15 separate storage servers with quotas of 10 GiB, at 20,700 writes/s. The cache leveled at 79% of the space for clients, with 9 to 15 GiB free, and the p99 of each 20 s
stayed within 59 to 111 ms. Then a server was destroyed. Its repair wrote 440 MB/s into that free space, and writes got 507 for about 15 s. Unlike before, it recovered by itself, and no request failed.

With that term, [the full size](where-the-time-goes.md) lost two of 172 storage servers and took twice the load, with at least 358 GiB free, and at most 139 relocations/s.

## Two sizes in place of one estimate

The limit is derived again in every round, so each error of the surplus was evicted for good, and a deficit that eviction did not reduce was evicted again and again (bugs [1302](bugs/bug-1302-recount-evicts-a-cache.md),
[1303](bugs/bug-1303-refill-evicts-a-cache.md), [1304](bugs/bug-1304-shared-volumes-empty-a-cache.md) and [1372](bugs/bug-1372-cache-never-yields.md)). Now the plan that collects the volumes also measures the surplus, by host, and as a range:

| Size | Counts as free | Use |
|---|---|---|
| Certain | What hosts can use in pairs, and the empty volumes that the plan does not defer | A cache grows only into this |
| Expected | Also the garbage that eviction has left in shared volumes, relocation's temporary space up to a sixteenth, and the pairing with a server that may be restarting, or that [moves will allow](bugs/bug-1500-replacing-a-server-evicts-a-cache.md) | A cache shrinks only if this is negative |

Between the two, the limit stays. While the certain size is negative, the plan relocates the volumes that caches have left. Beside caches, it condemns no more than the expected size covers.

| Option | Result |
|---|---|
| One size that counts all collectable garbage | Not built. A cache would grow into the garbage of ordinary buckets, and keep the store in a permanent shortage, as in bug 810 |
| Collect by the thresholds of a shortage in every deficit | Not built. A cache at the limit of its disks is always in a deficit, so other buckets would be copied at 95% live for ever |
| Count `StorageFull` as a deficit | Not built. It evicts again in every round if eviction frees nothing |
| A fixed backlog of a 128th for the volumes that caches have left | Built. With slow relocation, writes got 507 in one of four seeds, and ordinary relocation on disks that were 85% full still evicted 1.6% of the space |
| A drain counts like a repair, up to a twelfth | Built. A drain starts only once all of it fits, and then took the whole slack within 10 s, so writes got 507 |

`TestDiskLimitFollowsTheDeficitThroughRandomEvents` draws unequal disks, shared volumes, recounts, refills, restarts of owners and deletes. In 30 seeds with fast relocation nothing was evicted at 74% use.
At a deficit of 0.6 to 3.4% of the space, eviction exceeded it by at most 3.9%: the volumes that were open together become empty together.

**What remains.** A new planner does not know which volumes caches have left, so it evicts a pending deficit once more. Caches that share one class, beyond four lifetimes, are evicted until their common volumes are under 67% live.
