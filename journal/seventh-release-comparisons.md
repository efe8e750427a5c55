# The seventh release beside three earlier builds and the floor

## Problem

Earlier comparisons of the main job gave the builds unequal rest, or [failed on copied stores](time-on-four-cores.md#a-comparison-with-equal-rest). These runs were to find each build's highest rate within a p99 of 25 ms.
**They did not separate this release from `7f9a478`:** both are near 14,000 writes/s, and the hosts' variation exceeded the difference. [The manual](../docs/performance.md) has the tables.

## Method

Each build filled its own store of 10 million objects, which took 8 to 10 GB. After each run, the stopped store's changed files were rewritten in place from a snapshot in memory, and its new files were deleted.
So every run began with the same objects, and the disk did not fill. A run ends before the relocation of value logs begins, 60 s after a start, so these runs omit that work.

Each run began about 35 s after the previous one ended, with a warm-up of 3 s. The order was ABBAAB. The newest build generated all loads.

## The main job

Each cell has the rate in thousands, the p99 in ms, and in parentheses the slow seconds. On machine B, a build's rate fell by 2,000/s after each miss, until three runs in a row passed, or six had run. Machine C had fixed rates.

| Machine and length | This release, in order | `7f9a478`, in order |
|---|---|---|
| B, 30 s | 18: 101 (6); 16: 39 (4); 14: 25.2 (3); 12: 16 (0), 13 (0), 58 (8) | 18: 54 (6); 16: 48 (5); 14: 17 (0), 23 (2), 13 (0) |
| B, 15 s | 26: 461 (3); 24: 506 (11); 22: 524 (15); 20: 371 (2); 18: 49 (2); 16: 15 (0) | 24: 7,078 (15); 22: 2,785 (7); 20: 72 (1); 18: 64 (5); 16: 58 (0); 14: 21 (0) |
| C, 30 s | 14: 16 (0), 15 (0), 34 (1) | 14: 522 (7), 22 (2), 350 (27) |
| C, 15 s | 20: 25.2 (0), 107 (10) | 20: 21 (0), 975 (0) |

`7f9a478` fell behind at 24,000/s, and retried requests at 22,000/s and in its last run. The floor ran twice on B, at 18,000/s for 30 s: 49 (4) and 29 (7). Time ran out before its third run, and before the third pair of 15 s on C.

At 14,000/s, this release took 189 to 198 µs for each operation and `7f9a478` 197 to 216. It wrote 304 to 324 MiB/s, against 280 to 292 in the older build's runs with at most seven slow seconds, so it reaches the slow state somewhat sooner.

## What failed

- **The figure that the cores limit.** Runs of 15 s were to end before the slow state. But from the last run of 30 s on B, the host withheld up to 17% of the servers' time, and the disk was slow from the first second in four runs. C withheld up to 24%.
  [A quiet host](disk-bursts-and-owner-cores.md) had a p99 of 19 ms at 22,000/s, with fewer objects.
- **A search that descends after one miss.** It spent B's runs on rates that a disturbed host had failed, so most rates have one run. Fixed rates, as on C, give pairs.
- **Writing the free space first.** On machine A, eight synced writers filled 72 GiB of the 79 that were free, and the files were deleted. The rate alternated between about 450 and 1,200 to 1,900 MiB/s, and first fell after 8 GiB.
  Twenty minutes later, after 30 s of rest, it again fell from about 1,550 to 410 MiB/s after 8 GiB. So that does not remove the slow state. All of A's runs followed this.

## Older builds

These ran on A, each with 10 million objects, at 12,000 writes/s for 30 s, with 35 s of lookups on another store in between. Lower rates were not tried, so their main figures are only known to be below 3,000 per core.

| Build | Median, ms | p99, ms | Slow seconds | CPU for each operation, µs | Largest gateway, metadata, storage and backend process, MiB |
|---|---|---|---|---|---|
| `664322d` | 29, 26, 25 | 253, 232, 373 | 1, 0, 1 | 280–284 | 375, 194, 49, 658 |
| `684e2d1` | 22, 15, 16 | 1,081, 36, 47 | 22, 0, 0 | 205–237 | 184, 243, 101, 203, without the first run, which had retries |
| `c8302d5d`, on B | 9, 6, 10 | 16, 13, 58 | 0, 0, 8 | 220–224 | 175, 236, 66, 209 |

## Further rates of the reads

| Load, on A | p99 of `c25360c5`, ms | p99 of `7f9a478`, ms |
|---|---|---|
| `read:30000` | 6, 6, 7 | 6, 6, 4 |
| `read:40000` | 12, 8, 9 | 7, 6, 5 |
| `cache:12000` | 18, 19, 19 | 15, 18, 18 |
| `cache:24000` | 36, 50, 42 | 21, 79, 30 |

A lookup at 60,000/s took 61 to 63 µs, so four cores cannot serve much over 65,000/s. `cache` has a higher p99 than `7f9a478` in ten of twelve pairs. The cause was not traced.

## A full cache

`PREFILL=0 CACHE_SIZE=3GiB DURATION=600 scripts/bench-cores DIRECTORY steady:9800` ran once, on a fourth machine. It held 9,796 writes/s among 12,587 operations/s, with a p99 of 42 ms, and the longest request took 164 ms.
The disk wrote 214 MiB/s and had 62 slow seconds, and the host withheld 2% of the servers' time. The tail was not attributed to either. The largest gateway had 782 MiB resident.

## The upgrade

The restarts of gateways had a p99 of 465 to 504 ms, against [215 to 305](figures-of-dfb4f638.md#a-rolling-upgrade) in the previous release's runs, although each gateway now kept its one event loop. The cause was not traced.
