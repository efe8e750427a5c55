# Bug 1107: nothing bounds the inflow to the last storage servers with space (open)

**Found by** the [run that filled its disks](../full-cache-disks.md). The last servers got all appends, stopped answering, and were taken for down.

**In the simulation,** eight of ten servers are full. Each serves its messages in order, at 1 MB/s, and the other two are offered twice that for 15 s. These are single runs.

| Gateways | Bodies | Written | Refused | Timed out | Failed reads of 300 |
|---|---|---|---|---|---|
| 4 | 1 kB | 13,472 | 16,528 | 0 | 0 |
| 4 | 8 kB | 1,978 | 1,772 | 0 | 0 |
| 16 | 1 kB | 14,690 | 15,310 | 0 | 0 |
| 16 | 8 kB | 751 | 150 | 2,849 | 0 |
| 40 | 1 kB | 12,083 | 16,097 | 1,820 | 4 |
| 40 | 8 kB | 751 | 0 | 2,999 | 9 |

**Likely cause,** by reading and not by a trace. Only large transfers need a storage server's permit. Each gateway limits its small writes by itself, and repeats a batch to a server that seems stalled.
So this is [bug 45](bug-45-uploads-collapse.md) for batches, and full disks only concentrate the load.

| Option | Why it was not built |
|---|---|
| The planner calls the store full while few servers have space | A light load would get a final 507 where it succeeds today, also after a server was added |
| Permits for batches, while a server's queue is long | It is the likely fix. It changes the path of every write and the decisions to repeat, where bug 45 shows that each change needs runs on real slow disks and links |

**Test.** `TestLastServersWithSpaceRefuseWhatTheyCannotStore` is expected to fail, and did in five of five seeds.
