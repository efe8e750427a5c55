# Repair at the rate of all servers

**Problem.** The repair of one of 12 storage servers reached 13 of the 44 MiB/s that the survivors' `repair_rate` allows. Each server could be the source of two copies and the target of two, and targets were drawn at random.
So a server with few partners used few targets, and two copies often shared one target while another was idle.

**Design.** Idle targets get a copy first. A second one covers the gap between two copies, but the last volumes wait for an idle target, since a target with two would finish last. A source serves up to eight repairs.
Other copies have their own two slots, and a target gives them no bytes while it repairs. Otherwise a conversion to three copies would hold every slot for the minutes that two volumes of 16 GiB take.

**Measured** with 12 servers on one machine, data on tmpfs, `repair_rate = "4MiB"`, and 500 requests/s, from the first copied byte to the last. The runs alternated.

| Volumes | Before | After | Clients' p99 after, against the 5 s before the fault |
|---|---|---|---|
| 2 MiB, about 55 on the server | 0.78, 0.71 | 0.96, 0.92 | 23 and 22 ms, 5 and 5 ms |
| 4 MiB, in a store that was nearly full | 0.67 | 0.93 | Not comparable: writes got 507 |

One run each of the new build, with 45 to 78 volumes on the failed server, and all processes on eight cores:

| Servers | `repair_rate` | Reached | Clients' p99 in the repair, and before the fault |
|---|---|---|---|
| 6 | 4 MiB/s | 18.1 of 20 MiB/s | 4 and 4 ms |
| 24 | 1 MiB/s | 20.3 of 23 MiB/s; 14.1 with only 32 volumes | 9 and 7 ms |
| 12 | 16 MiB/s | 163 of 176 MiB/s | 6 and 8 ms |
| 12 | 64 MiB/s | 585 and 549 of 704 MiB/s | 7 and 4 ms, 14 and 6 ms |

The last row misses the aim of 1.5 times the normal p99. Its repairs lasted under 0.5 s, and the copies of eleven servers shared the clients' eight cores. Separate machines were not measured.

Simulated, from the end of `repair_delay` to the last published move, 6 and 12 servers reach 0.93 and 0.95, and 0.76 during a conversion.
The first figure, 13 MiB/s, was not reproduced: its sizes were not recorded, and with few volumes their number limits the rate. The parts of the change were not measured separately.

**Limits.** A volume goes to one target, so a server with fewer volumes than the cluster has servers cannot use them all. Zones exclude targets: with three copies in three zones, only the failed server's zone takes them.

**Rebalance** assumed that a volume has its capacity. One that a large piece had made four times as large moved back and forth every second. The planner now remembers the size that its first move has shown.

## At the default rate

The two misses above had different causes. The share was an artifact of the measurement: with three or four volumes for each target, the last round leaves targets idle. With 2.3 GiB on the failed server it is above 0.8 without any change.
The p99 came from the size of a step. A chunk of 1 MiB is read, checked, sent, checked and synced as one unit, on the event loops that also serve small requests. Chunks now have 128 KiB, and eight are in flight in place of two.
On a slow disk they queue, and adjacent ones share a write.

`scripts/bench-faults repair` on an idle machine, with 12 servers on ten cores, tmpfs, 2,000 requests/s and a repair of about 3.7 s. The runs alternated, and the first with 1 MiB did not finish within its time limit.

| Chunk | Share of 704 MiB/s | Median of the p99s of 0.5 s, before and during the repair | Ratio |
|---|---|---|---|
| 1 MiB | 0.90, 0.88 | 6.1 and 11.1 ms, 8.1 and 10.8 ms | 1.83, 1.32 |
| 128 KiB | 0.91, 0.84, 0.87 | 7.2 and 11.3 ms, 7.1 and 8.4 ms, 7.6 and 7.6 ms | 1.56, 1.18, 1.00 |

The ranges overlap, so the gain is likely and not certain. Real disks were not measured.
