# Speed on separate machines

## The questions, written before the runs

1. **Which designs pay where packets and bytes cost CPU time?** Forwarded appends, earlier hedges and shorter holds each trade a wait for traffic, and loopback charges almost nothing for either.
   A quarter of the registry's shape has its load for each machine: 10 gateways, 6 owners and 43 storage servers. The builds alternate with `c647f681` on the same machines, three times each.
2. **Where does the main job's time go at full size, with the designs that won?** 200 million objects need 172 storage hosts. It runs once.

[Where the time goes](where-the-time-goes.md) answers the second.

## Method

Gateways and owners had four cores, with a backend server beside each owner, and storage servers one. There were ten load machines of four cores, 64 shards, and TLS between nodes. Each run had a new, empty cluster.
The **steady** load is 22 s of an open loop of 49,600 writes/s of 8 KiB and 14,000 reads/s. The **burst** is a closed loop of creates: 12 s from 15,000 connections, or 14 s from 8,000 to only five of the gateways.
The machines share hosts, and their traffic passes through tunnels that use their own cores. A p99 mostly follows the steal time of the worst gateway or owner in that run. The comparisons cost 113 core-hours.

Some runs were lost to mistakes in the scripts: two builds were never copied, one cluster's gateways exited at its start, and the last two runs of one series were cut short. Cells have every run that completed.
One burst reported 238 wrong answers, all `404`. The script had killed that cluster while requests waited for a slow owner, and their retries reached the next run's empty cluster on the same ports.

## Forwarded appends

| Thousands of creates/s | `c647f681` | Direct (`a6969260`) | Always forwarding (`e2e0a3ca`) | Adaptive |
|---|---|---|---|---|
| Burst through five gateways | 76, 88, 87 | 78, 93, 87 | 106, 103, 101 | **107, 107, 103** (`f51b4181`) |
| Its p99, ms | 401, 190, 184 | 389, 187, 185 | 145, 185, 172 | 147, 168, 188 |
| Burst through all ten | 163, 161 | 166, 173, 161 | 138, 166 | 149, 166 (`ea46f5fb`) |
| The highest steal of a gateway or an owner there, % | 8, 50 | 12, 8, 26 | 38, 52 | 29, 51 |
| Steady: a create's median, ms | 22.0, 22.0 | 22.4, 21.9, 21.2 | 23.3, 25.2 | 28.2, 23.8 |

The first run of `c647f681` and of the direct build had a gateway with 30% steal. Without those, **forwarding gains 1.2 times where gateways are the limit,** against a target of 1.4 and a bound of 1.46.
Through ten gateways it showed no gain: each of its runs had a starved machine, and one slow owner holds up a closed loop. The steady run of 28.2 ms had an owner with 55% steal. It stays, since it is used only by a congested gateway: in quiet steady runs under 2% of the batches were forwarded.

**What stands in the way** is packets. A gateway's tunnel thread stayed 76 to 80% busy. With forwarding it passed a quarter fewer bytes for each create, but still 3.4 packets, of which about 3.1 are with clients.
That is a request, its response and acknowledgements, which only another protocol could share between creates.

## The steady load

Each group of rows alternated on the same machines, at a different time. A later build contains the earlier ones.

| Build | Create: median, ms | Its p99 | A GET's median | An owner's packets, thousands/s | The highest steal of a gateway or an owner, % |
|---|---|---|---|---|---|
| `c647f681` | 22.0, 22.0 | 45, 111 | 12.2, 12.0 | 15.1, 15.2 | 16, 51 |
| The bug fixes, and [moves outside the commit path](starved-hosts.md) (`a6969260`) | 22.4, 21.9, 21.2 | 45, 59, 88 | 12.3, 11.8, 11.3 | 15.2, 15.5, 15.7 | 15, 16, 23 |
| | | | | | |
| With [shared fence gets](shared-fence-gets.md) and the rule for starved hosts (`ea29c3c5`) | 22.1, 21.8, 20.7 | 68, 76, 75 | 14.0, 13.6, 13.1 | 11.7, 12.2, 12.3 | 19, 22, 22 |
| With the [earlier hedges](stalled-machines.md) (`594064d2`) | 21.9, 20.2, 20.5 | 90, 81, 86 | 13.9, 12.7, 13.2 | 11.6, 11.9, 12.4 | 23, 21, 22 |
| | | | | | |
| With the [new pacer](light-load.md), which also has two variants that lost (`ce802f00`) | 20.7, 21.9, 20.6 | 40, 45, 40 | 13.2, 14.2, 13.2 | 13.1, 12.7, 12.6 | 6, 18, 5 |

- **Shared fence gets take a sixth to a fifth of an owner's packets, and cost a GET about 1.5 ms.** The pair of builds that would have shown this alone was lost, so it is read across groups.
- **The hedges show no gain here.** Their p99 was 5 to 22 ms higher in each pair, with an owner that lost a fifth of its time throughout, and no hedge helps against an owner.
  That owner was not emptied within any run's 28 s.
- **A typical create takes 1.9 to 2.0 times its limit** of five bare round trips and two syncs, which was about 11 ms. `c647f681` takes 2.0.
- **The p99 is not halved.** On quiet machines it is 40 ms against 45, and otherwise it is that of the slowest owner or gateway.
