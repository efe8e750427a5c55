# The control plane on 1,000 machines

## The questions, written before the runs

1. **Do 1,000 processes on one machine, with the map of 30 billion objects, have no election in ten minutes of load?** At `dfb4f638` they did not even form, on 26 cores of which the hypervisor took a quarter.
   Is that the machine or a regression? The smallest setting that tells is one machine of 32 cores that runs nothing else.
2. **If they do: is the control plane stable on 1,000 machines?** Does a rate that rises toward 1,000,000 writes/s cause an election? Do P1 to P5 hold when the controller and seven owners are killed under it?
   Is the rate for each server core at least 382 writes/s, which is 0.8 of that of [260 servers](where-the-time-goes.md)?

One machine cannot answer the second: its 1,000 processes carry 400 writes/s, loopback has no queues, and [bug 60](bugs/bug-60-large-cluster-outages.md) showed only above 130,000 writes/s on separate machines.
It runs once. About 40 machines run the same scripts first, only to check them and to size the roles.

## 1,000 processes on one machine

The command was `VOLUMES=20000 IDLE=20s HOLD=600s RATE=400 GATEWAY_BATCH=50 scripts/many-processes 1000`, with data on tmpfs. The machine of 32 cores had 64 GiB, so its runs set `GOGC=100`.

| Run | Machine | Result |
|---|---|---|
| `dfb4f638` | 26 cores, a quarter of them stolen | Collapsed when the 250th gateway started |
| `ecdef013` | 32 cores, of which up to 17 were stolen | Collapsed at the 50th gateway, with 690,000 sockets |
| The same, with the fix of [bug 1060](bugs/bug-1060-start-check-overloads-a-large-cluster.md) | The same; 2.8 cores stolen on average, and up to 13 | Formed in 52 s. **No election and no moved shard in ten minutes of load** |

In the third run a storage server's 91 replicas were repaired in 7 s, with a longest request of 0.41 s. The controller sent 1,583 frames/s idle and 1,594 under load, with 0.1 cores; the planner 2,300, with 0.35.
Then the controller and ten owners were killed. One election followed after 0.35 s, and the longest request took **0.77 s**.

It was no regression: the start check is as old as the passing run at `39822e4b`, whose machine had more time. The second run had more steal than the third while the gateways started, so one pair of runs does not measure the fix alone. Its simulated test does.

- **The idle cluster takes 16 cores,** or 10 ms/s for each gateway and storage server, and 50 for each owner. So a host that takes half of 32 cores leaves nothing.
- **A collapse on shared cores sustains itself.** Once the map's three backend servers are late, 820 followers read from them, and through two random owners. Each timeout selects new peers, whose connections cost more than the calls. That was not changed.
- **The formation had three more elections.** One controller lost its lease while 100 metadata servers started. The other two followed the first gateways: a controller without a gateway publishes that deficit, and a standby that hears of one at the same moment campaigns before the next map withdraws it. No client exists yet, so that was left.

## The handover among 260 servers

That run's controller once resigned without a fault. Its logs were not kept, so this is from the code. Among 24 members the controller owns shards, and one that answers pings late for 5 s of 8 gives up both them and its role.
Those machines lose half of their time for 20 to 60 s now and then, so the rule did what it is for. From 48 members on, the controller owns no shards and is never marked as slow, so it cannot happen at 1,000 machines.

## 840 servers on 500 machines

**No more than 500 machines were available,** so the question stays open for 1,000. To keep the number of servers above bug 60's 779, a host ran three gateways or two storage servers. [The manual](../docs/scale.md) has the shape.
There were also 80 load machines of four cores, each with 24 gateways, and two verifiers: one throughout without `--config`, and one with it that was replaced between stages. Another 16,000 creates/s ran throughout, and are not counted.
The build was `90cfaab9`. The gateways started over 20 s, and all were ready 45 s after the first process. The run cost 772 core-hours, three rehearsals 14, and the runs on one machine 9.

| Stage, in order | Writes/s within 1 s | p50 / p99, ms | Longest request | Notes |
|---|---|---|---|---|
| `steady`, seven steps in 150 s | 80,000 to 557,000 | 23 / 87 to 46 / 288 | 2.6 s | 29 refusals |
| `steady`, 120 s | 636,000; 20,000 at the worst | 48 / 320; 2,800 / 10,000 | 30 s | **The storm.** The planned kill fell into it by chance; the election took 0.9 s. 33 requests failed, and 9.5 million were not sent |
| `publish`, five steps in 110 s | 597,000 to 1,141,000 | 35 / 200 to 65 / 362 | 12 s | [Bug 1061](bugs/bug-1061-share-returns-at-once.md) broke P5 |
| `publish`, 170 s, with faults | 893,000 | 58 / 438 | 6.7 s | Kill of the controller and seven owners: 4.0 s. Their restart: 6.7 s. Pause of the controller: an election after 2.1 s, and no outage. A lost storage host: 57 volumes, repaired within 20 s after `repair_delay`. P1 to P5 kept, at 3.0 s |
| `steady` in the full cache, 150 s | 452,000 | 54 / 638 | 20 s | **The storm again,** in the warm-up |
| `steady` with 8 KiB, three steps in 70 s | 239,000 to 429,000 | 34 / 121 to 65 / 303 | 5.7 s | No eviction. The last step was the target, and not the limit |
| All metadata servers are killed within 11 s, and restart with the fix of bug 1061 | The 16,000 | | 6.7 s | One election |
| `publish`, 140 s, with the kill and the restart | 1,021,000, then 1,142,000 | 88 / 598; 70 / 370 | 4.4 s | No refusal. P1 to P5 kept, at 4.8 s |

| Target | Result |
|---|---|
| No election without a fault | Met. Two came at the formation, 50 ms apart, and each of the other five followed a fault. No owner was sealed without one |
| P1 to P5 | **P5 is missed:** 37 outages above 10 s in the verifier's 816,000 attempts, all in the two storms and in bug 1061. No history had any other violation. `tenure verify` calls P1 to P4 "not proved" in a history that breaks P5. 520,000 sampled objects were right; no listing was compared |
| 382 writes/s for each core | Met: 392 with 8 KiB, 414 with 1 KiB in a full cache, and 1,044 with 1 KiB and few reads. The periods were short, and the indexes nearly empty |

The peak was not found, since the highest step held. A slow owner was emptied 106 times in 22 minutes, and those moves, with the volumes' plans, made 5 to 11 maps a second.

### Where the time goes

This is the last minute, at 1,142,000 writes/s. A cell with three figures has the 50%, the 90% and the last machine. Twelve gateway hosts have too few samples in it.

| | Gateway | Metadata | Storage | Backend |
|---|---|---|---|---|
| **Shares of the cores, %,** without the busiest tenth | | | | |
| Computing: Tenure in user mode | 17 | 17 | 8 | 8 |
| Tenure in the kernel | 9 | 6 | 13 | 9 |
| The tunnel's processes | 34 | 32 | 24 | 24 |
| Other processes, mostly the kernel's workers | 8 | 9 | 13 | 11 |
| Waiting for the host | 8 | 5 | 6 | 3 |
| Waiting for the disk | 0 | 0 | 3 | 2 |
| Waiting for requests or replies | 26 | 34 | 36 | 45 |
| **Machines** | | | | |
| Packets/s, in thousands | 41 / 45 / 48 | 30 / 31 / 33 | 5 / 8 / 10 | 5 / 6 / 10 |
| Mean latency of its work, ms | 77 / 93 / 137 | 26 / 51 / 134 | 1.0 / 2.0 / 81 | 0.7 / 2.1 / 4.2 |
| Why the last was last: steal time, and the median's | 51%; 11% | 28%; 3% | 61%; 4% | Not found: 4%; 0% |

A typical put took 14 ms for its copies and 48 ms for its owner; the slowest 1% took 16 and 470. Five bare round trips are 27 ms, so a put takes 2.3 times that bound.
Of a call to an owner, 23 ms are in the owner and 22 outside it. With 46,000 pairs of a gateway and an owner, a call carried 1.2 requests, and the tunnels cost more than Tenure on every role.

**What stands in the way** of a higher rate is packets, at the gateways first. Of a shorter tail, it is the owners on slow machines.

### The storm of connections

Both storms began within seconds of the first refreshes of a full cache, for which all 96 owners read from all 206 storage servers, mostly on new connections. Larger steps of load without refreshes caused none. That trigger is an inference from two cases.

| In the first storm, for each second | Before | First 10 s | Next 20 s |
|---|---|---|---|
| Dials by gateways; by owners | 270; 70 | 12,800; 7,000 | 3,100; 2,600 |
| Dials by storage and backend servers, presumably as relays | 16 | 4,400 | 3,600 |
| Idle cores of the storage hosts, of 206 | 58 | 23 | 3 |
| Appends that they completed | 156,000 | 92,000 | 75,000 |
| Rounds of the cluster's five witnesses | 1,200 | 5,400 | 4,200 |
| Unprotected answers | 400 | 112,000 | 420,000 |

The refreshes themselves were only 4 to 12 MB/s. In two profiles of storage servers, TLS handshakes took 38 and 40% of the CPU time. The controller kept its role throughout. It is [bug 60](bugs/bug-60-large-cluster-outages.md), and **was not fixed:**
each option changes failure detection or the pace of eviction, the simulator charges nothing for a connection, and no second run could show that one helps.

| Option, none of them built | Doubt |
|---|---|
| Probe on the connection of the pending call, and open another only if that fails too | The likely fix. It changes when a congested peer counts as silent |
| Search no relay while several silent peers have recently answered directly | It removes a sixth of the first dials, and over a third of the later ones |
| Start refreshes slowly after a pause | It removes only this trigger |
| Pace the handshakes of a server | A limit that binds, at about 100 a second, would slow every start and takeover |
| Resume TLS sessions | It saves about half of a handshake, and nothing of the tunnel's cost |

### Also left

- **The five witnesses are near their limit.** Each map costs every busy owner a round, so they got 1,300 to 2,000 a second. Outside the storms up to 0.3% of the answers were unprotected, and all of one owner's for a minute after the first.
- **A GET of a busy manifest got no answer for 20 s** in the storm, not even a 503. It was not traced.
- `tenure create` and `tenure status --wait` may never find such a cluster healthy, since some owner is nearly always slow or moving. [That has changed.](starved-hosts.md#waiting-for-a-healthy-cluster)
