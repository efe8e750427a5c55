# Hedges on machines that stall, and the segments of clients

## Problem

The main job's p99 was 218 to 274 ms, on machines that all stall for tens of milliseconds, and of which a few lose 30 to 60% of their time ([where the time goes](where-the-time-goes.md)).
The aim was half of that, by hedges or by fewer waits for one machine. **Hedges cannot reach it:** the slowest 1% wait for their gateway or their owner, and no other server can replace either.

## Method

`BenchmarkLatencyUnderStalls` in `internal/simulation` has 2 gateways, 10 owners, 10 backend servers and 30 storage servers, round trips of 1 to 5 ms, and an open loop of 6,000 creates/s and 1,500 reads/s.
Every process of the selected roles is paused for 3% of the time, for 25 ms on average. One server in ten is paused for another 30 to 60%, for 10 ms on average. That fits the p99 of the large run's bare round trip.

It has no CPU queues, no hold of frames and no gateway that stays slow. So its p99 is a third of the real one, and it says nothing about a saturated owner. All times are virtual milliseconds, from 15 s for each seed.

```sh
go test ./internal/simulation -run '^$' -bench LatencyUnderStalls -benchtime 6x
```

## Whose stalls make the tail

Six seeds, before (`19c8fa57`) and after (`89ed17c7`). Rows with one figure were run only afterwards.

| Machines that stall | A create: median | p90 | p99 | A GET: p99 |
|---|---|---|---|---|
| None | 19.6 | 23.5 | 26.6 | 18.1 |
| Backend servers | 19.9 | 24.0 | 29.3 | 20.7 |
| Storage servers | 20.3; 20.2 | 26.5; 25.7 | **46.0; 36.6** | 25.4; 24.5 |
| Both of those | 20.5; 20.4 | 26.9; 26.5 | 47.8; 38.2 | 27.0; 26.2 |
| Gateways | 19.8 | 24.3 | 62.0 | 48.0 |
| Owners | 19.9 | 24.7 | 63.4 | 50.4 |
| Gateways and owners | 20.0; 20.0 | 26.4; 26.3 | 82.5; 81.2 | 67.1; 66.9 |
| **All** | 21.1; 21.0 | 35.2; 34.1 | **88.0; 88.1** | 70.7; 70.2 |

So perfect hedges around every storage and backend server would take the p99 from 88 to 81 ms. The changes below shorten the tail where those servers cause it, and do not move the last row's p99.

## Each wait for one machine

"Adds" is the rise of the p99 while only that role stalls. Those do not add up.

| The request waits for | Adds, ms | Could another do? | Result |
|---|---|---|---|
| Its owner | 37 | Only after a handoff | [Slow owners](slow-owners.md) are emptied, which takes seconds |
| Its gateway | 35 | Yes, with the same request ID (P4) | Only the client can hedge. Not built |
| The slower replica of its append | 9 of storage's 19 | Another volume | **Hedged earlier** |
| All three log witnesses | At least 4 of the other 10 | A round | Unchanged: see below |
| One replica, for a block of the index | 14, for a GET that misses the cache | Either other replica | **Hedged earlier** |
| One replica, for a body | 6, for a GET | The other | Already hedged after four times the mean. Unchanged |
| Two chosen replicas, for the fence get | 2 to 3, with the put | The third | **Its hedges no longer exhaust their budget** |
| The log put | | It takes the first two of three | Nothing to gain |
| An earlier append or log batch | Within the rows above | The next one overlaps it after 4 ms under load | Unchanged |
| An earlier fence get, or another key's read of the index in the same call | Within the rows above | | Each ends with that call's hedge |

## Appends

Only the storage servers stall; three seeds. The gateways send about 480 appends/s.

| A batch is hedged after | p90 | p99 | Hedges/s |
|---|---|---|---|
| Four times the mean, and at least 50 ms, as before | 27.1 | 45.3 | 1.4 |
| Four times the mean | 26.4 | 38.3 | 4.4 |
| Twice the mean | 26.3 | 36.7 | 6.3 |
| Twice the mean and at least 10 ms, once one replica has answered; no server is avoided | 26.9 | 37.8 | 12.3 |
| The same, and the late server is avoided for 1 s | 26.2 | 36.5 | 6.0 |
| **The same, for 50 ms** | 26.2 | 36.4 | 7.0 |

Removing the floor gains nearly as much, and lost for two reasons. The same delay makes a server overdue, which after 2 s can cost a body a zone. And without a reply from any replica, the gateway itself may be the cause.
So the old rule remains beside the new one, and both use the same budgets. The first version avoided every pending server, which blamed all replicas of a forwarded append for one cut link.

**It first cost throughput under overload.** With the ingress of six storage servers limited to 80 Mbit/s, one replica often lags behind the other, and the hedges lengthened the queues.
So the rule now ends at a mean of 25 ms. These are three alternating runs of 4 s, with 512 clients and about 500 batches:

| Build | Creates/s | Repeated batches |
|---|---|---|
| Without the rule | 2,925; 2,692; 3,213 | 11; 12; 5 |
| With it at any mean | 2,541; 2,870; 1,941 | 33; 44; 80 |
| **With it below 25 ms** | 2,795; 2,938; 3,198 | 7; 6; 3 |

It also repeated large batches on a slow link of the gateway: see [bug 1701](bugs/bug-1701-hedges-on-a-slow-gateway-link.md).

The monitor of uploads slept for 40 ms, so no earlier hedge would have been punctual. It now wakes at the new delay, at most 100 times a second, while batches are sent.

On real processes, 12 storage servers got such pauses by `SIGSTOP`, at 2,000 operations/s on four cores and tmpfs. In three alternating runs of 5 s the p99 fell from 29.8, 26.8 and 35.6 ms to 19.7, 20.4 and 17.3.
Without pauses it was 10.1, 15.7 and 6.4 against 11.8, 10.6 and 8.0. On 16 cores and a disk, at 8,000/s with pauses, it fell from 32.1, 33.0 and 23.8 to 23.7, 21.6 and 25.6.
The peak there follows the host's load: its median was 44,800 writes/s before and 37,800 after in those runs, and 52,200 and 52,900 in six further pairs.

## Reads of the backend

A fence get asked the third replica after a fixed 4 ms. With a longer round trip every get did so, until the budget was empty, and a real stall then found none. Only the backend servers stall; three seeds.

| The delay is 4 ms, or if more | Round trips of 1 to 5 ms: hedges/s | A create's p99 | 3.6 to 5 ms: hedges/s | A create's p99 |
|---|---|---|---|---|
| Nothing, as before | 730 | 29.5 | 1,433 | 38.8 |
| **1.25 times the replicas' last latency** | 374 | 29.8 | 74 | 35.9 |
| 1.5 times | 186 | 30.6 | 66 | 36.7 |
| Twice | 84 | 31.4 | 57 | 38.6 |

A read of the index then needs no margin for the round trip, so its 20 ms became 8. With a cache of 64 KiB, a GET's p99 fell from 32.8 to 23.8 ms, against 18.9 without stalls, for 15 more hedges a second (two seeds).

## Log copies: tried, and not kept

With the earlier hedge of appends, and only the storage servers stalling:

| Change | A create's p99 | Rounds/s |
|---|---|---|
| None: a copy is late after four times the fastest witness's mean | 36.5 | 70 |
| After twice the mean | 32.5 | 122 |
| A witness is replaced at twice the fastest one's mean, instead of four times | 36.4 | 77 |
| Both, at 1.5 times | 31.4 | 194 |

While all roles stall, the second row gave 92.8 ms against 94.4 (four seeds), which is within the noise. Each round goes to the same five servers at any cluster size, so 75% more of them cost too much.
Replacing witnesses sooner gains nothing, since most late copies meet a short stall of an otherwise fast machine. Three of four witnesses would cost every batch a call, and was not built.

## Segments of clients

A response that takes over 40 ms lets Linux's timer send the request's ACK. The kernel then also acknowledged the next request at once. The gateway now clears `TCP_QUICKACK` after a slow response, so a fast one pays no system call.
A client that leaves Nagle's algorithm on, and writes head and body separately, then waited for the delayed ACK after a slow response, as it did after every fast one. [Bug 1700](bugs/bug-1700-small-puts-wait-for-a-delayed-ack.md) ended both waits.

These are counts for each create of 8 KiB, from the client's sockets, in a closed loop with an MTU of 60,000. A request and a response take one segment each, and the client sends 0.07 to 0.08 pure ACKs.

| Connections | Before: median, ms | The gateway's pure ACKs | After: median, ms | The gateway's pure ACKs |
|---|---|---|---|---|
| 1,000 | 36.9; 44.8 | 0.38; 0.64 | 37.6; 38.4 | 0.24; 0.27 |
| 600 | 25.2; 22.4 | 0.07; 0.03 | 24.3 | 0.03 |

At equal medians that is 0.14 of 2.46 segments. The remaining ACKs are the timer's, and go only with faster responses.

- **Head and body** of a response already leave in one write. Over HTTPS, Go's first records of a connection hold 1 to 4 KiB, so a GET of 8 KiB took three segments. It now takes one.
- **`100 Continue`** goes only to a client that waits for it.

## What stands in the way

A request is exposed to the stalls of its gateway for its whole duration, and to those of its owner for two round trips. With only those, the p99 is 81 ms of 88.
A client could hedge to a second gateway, which would leave at least the owners' 63 ms. Half of the p99 needs a second server that can decide a key, or machines that stall less.
