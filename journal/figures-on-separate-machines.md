# The figures of runs on separate machines

These were in the manual until the fifth release. [scale.md](scale.md) names the commit of each run, and has what it taught. The last two sections ran on one machine.

**Every figure is from one run.** The first section is the latest. Before it, a cluster of 386 cores sustained 205,000 writes/s on a full cache through
five faults and twice that load, with no failed request. Its p99 was about 200 ms. A cluster of 1,000 machines was not stable.

The machines are virtual and share hosts, and their speeds differ by up to a factor of two. Their traffic passes through tunnels that run on the
same cores, and that use more CPU than Tenure does. CPU figures count Tenure's processes only. TLS between nodes is on, objects average 8 KiB, and latencies count from
the scheduled time. [Benchmarking](../docs/benchmarking.md#several-machines) shows how to repeat a run. The earlier runs set `retry_window = "1m"` and `request_age_limit = "2m"`.

## 200 million objects on 260 servers

**This is one run,** at `db6b71ef`, with TLS between nodes and the default `retry_window`. The 260 servers had 429 cores: 40 gateways of four, 24 hosts of four for a metadata and a backend server, and 171 storage hosts of one.
The machines were virtual. Their speeds varied by a factor of two, and their traffic passed through tunnels that took more of their cores than Tenure did.

The load was `tenure bench -w steady`: 205,000 writes/s of 8 KiB and 60,000 reads/s, in a cache that filled to 200 million objects and then evicted.

| Period | p50 / p99 | Longest request, at the median; at the worst of 20 load machines |
|---|---|---|
| The fill | 39 / 274 ms | 3.0; 11.5 s |
| The full cache | 46 / 218 ms | 1.0; 1.0 s |
| The controller's packets are delayed by 40 ms | 62 / 293 ms | 0.9; 1.0 s |
| An owner is killed, twice | Up to 75 / 831 ms | 1.3; 4.3 s |
| An owner is paused, twice, and the controller's host once | Up to 49 / 578 ms | 1.4; 2.7 s |
| A host with three roles is destroyed, and later a storage host | Up to 50 / 354 ms | 1.3; 2.9 s |
| Twice the load for 30 s, in which an owner is killed: 394,000 writes/s | 231 / 770 ms | 3.3; 3.7 s |

No request failed, no answer was wrong, and `tenure verify` found P1 to P5 kept, with a longest outage of 2.7 s. Below twice the load, 0.004% of the requests got `503 SlowDown`, and the load machines, which their hosts starved at times, did not send 0.08%.

The goal of a p99 of 100 ms is missed: a write makes five round trips, and a bare one had a p99 of 46 to 50 ms. A closed loop reached 410,000 creates/s, about half of what the gateways' links allow. For more, add gateways.
Gateways, metadata with backend servers, and storage servers kept 34, 21 and 21 cores busy. A gateway had 1.2 GiB, and so had an owner with 12 million entries. There were 7,100 volumes.
[where-the-time-goes.md](where-the-time-goes.md) has the analysis. This section was in the manual of `dfb4f638`.

## A full cache

The servers were 40 gateways of four cores, 23 metadata and 11 backend servers of three, and 59 storage servers of two. One more host, of six cores, held one server of
each of the last three roles. The cache was 470 GiB, or 61 million objects, and it received 199 million in 18 minutes.

```sh
tenure bench -w steady --min-age 10s --keys 22000 --manifest-ratio 0.035 --patch-rate 5000 --retry errors --max-send-delay 300ms --rate 254000
```

That load is 196,000 creates/s, 4,000 successful replaces/s of 7,000, 5,000 patches/s of one manifest, and 60,000 reads/s.

| Period | Writes/s within 1 s | p50 / p99, ms |
|---|---|---|
| A tenth of the load, before the fill and at the end | 25,000 | 23 / 56, and 25 / 75 |
| Half of the load | 106,000 | 33 / 85 |
| The fill | 205,000 | 68 / 215 |
| Full, in five periods between faults | 205,000 | 61–76 / 166–229 |
| Twice the load for 30 s, in which an owner is killed | 225,000; at least 196,000 in each 5 s | 354 / 1,171 |
| The next 5 s, and the 25 s after those | 204,000, and 205,000 | 79 / 455, and 65 / 188 |

At twice the load, a third of the requests got `503 SlowDown`, and 99.99% had an answer or a refusal within 2 s. The load generators did not send 0.5%.
Below that load, 19,000 requests were refused in 3 s during which machines were added to the network, and 92 when a paused owner rejoined.

| Fault at 205,000 writes/s | Longest request |
|---|---|
| The packets of an owner, which was also the controller, are delayed by 40 ms. It gave up its shards after 4 s | 2.0 s |
| An owner is killed | 1.0 s |
| An owner is paused | 3.5 s: the lease of 2 s, up to 0.8 s for the takeover, and the backlog |
| The host with three roles is destroyed | 3.3 s |

| Resource, once the cache was full | Use |
|---|---|
| Storage disks | Level at 1,056 to 1,085 GiB, or 1.12 to 1.15 times two copies of the cache |
| Backend disks | Level at 54 to 66 GiB |
| Memory of the largest gateway, storage and backend server | Level at 1.3, 0.5 and 0.5 GiB. A gateway took 1.5 GiB at twice the load |
| Memory of the largest metadata server | Still growing at the end, from 0.8 to 1.1 GiB. In the one heap profile, the index cache held 228 of its 256 MiB |
| CPU for each write, with the reads | 390 µs: gateway 187, storage 90, metadata 79, backend 34 |

`tenure verify` ran beside the load, and found P1 to P5 kept in 457,873 attempts. Afterwards, 180,186 random objects and all 22,000 manifests were right byte for byte.
A listing returned 61,232,146 keys, all acknowledged, which is exactly the count of `tenure bucket list`. It took 155 s in 256 parallel ranges.

### The limit

The gateways' machines set the tail and the capacity. Each passes about 150 MB/s through a tunnel with one thread, and a bare TCP round trip between two of them
rose from 2 ms to a median of 17 ms and a p99 of 38 ms. A write makes four round trips. A gateway itself used one core, and a metadata server 0.7 cores for 8,500 writes/s.
For a lower tail on such machines, add gateways.

## Ten gateways and six owners

With three backend and six storage servers, each on a machine of one core, this cluster ran `steady` with bodies of 1 KiB in a cache of 768 MiB. A closed loop reached 26,000 operations/s.

| Period | Writes/s within 1 s | Answered or refused within 2 s | p50 / p99, ms |
|---|---|---|---|
| 18,000 operations/s: the first 40 s; the next 20 s | 14,600 | 100% | 91 / 196; 139 / 844 |
| Twice that for 30 s, in which an owner is killed | 9,200 | 52% | 528 / 6,200 |
| The next 5 s; the 25 s after those | 10,400; 14,600 | 90%; 100% | 221 / 2,700; 91 / 279 |
| Twice the load for 30 s, in which the controller is paused for good | 11,300 | 64% | 336 / 5,800 |
| The next 5 s; the 25 s after those | 11,900; 14,700 | 97%; 100% | 173 / 983; 96 / 268 |

No request failed, and no answer was wrong. A second client, in its own bucket, was never refused, and its 188,768 operations kept P1 to P5, with a longest request of 5.7 s. The load generators did not send 12% and 1% of the doubled loads.

That run had a defect, since removed, which delayed refusals and lowered the goodput of an overload; it was not repeated. With `publish` doubled to 36,000 operations/s for 30 s and no fault, that build answered 16,300 requests/s within 1 s.
**The third release answered 24,400, with a p99 of 782 ms, and every request had an answer or a refusal within 2 s.** The gateways' machines are the limit: they have no idle time, a gateway gets a fifth of its core, and the tunnel and the host take most of the rest.

With four backend and 18 storage servers, and 106 cores in all, an earlier commit ran `publish` with bodies of 8 KiB. A write took about 300 µs of CPU at 50,000 writes/s (gateway 157, storage 60, metadata 50, backend 24), and 230 µs at 99,000.

## Power loss

A cluster of two gateways, four metadata, three backend and three storage servers, on machines of one core, lost power 14 times in 150 s: one machine of each role, twice two owners within 2 s, all servers of each
role but the gateways, and twice every machine, once just after an owner. Each loss dropped the unsynced writes. The processes were started again within 12 s, and at once where a whole role was down.
A history of 487,698 operations, with 195,511 acknowledged writes, kept P1 to P5. The longest request took 3.5 s, and `tenure fsck` found two good copies of everything.

## Cluster size

**A cluster of 779 servers reached 435,000 writes/s, but was not stable above 130,000, and broke P5.** The largest cluster that has kept all promises under load has 136 servers.

The run had 440 gateways and 235 storage servers of one core, 64 metadata and 40 backend servers of two, and 221 machines for load and verification.
`tenure bench -w publish` raised its rate in twelve steps of 20 to 40 s, with bodies of 8 KiB.

| Offered operations/s | Writes/s within 1 s | Refused/s | p50 / p99, ms |
|---|---|---|---|
| 40,000 | 40,000 | 0 | 18 / 68 |
| 130,000 | 130,000 | 19 | 21 / 228 |
| 230,000 | 217,000 | 2,700 | 34 / 8,800 |
| 310,000 | 245,000 | 47,000 | 62 / 7,100 |
| 360,000 | 331,000 | 280 | 142 / 2,900 |
| 420,000 | 401,000 | 360 | 167 / 2,800 |
| 500,000 | 286,000 | 119,000 | 285 / 5,600 |
| 600,000 | 435,000 | 27,000 | 365 / 4,300 |

No request failed, no answer was wrong, and 409,659 random objects were right byte for byte. The generators did not send up to 3% of a step.

- **With no injected fault**, a controller was elected eight times in 50 s, from 180,000 operations/s. Controllers answered up to 90% of their pings late, lost their leases, and took running storage servers for down. The longest request took 20 s.
- **The controller and seven more owners** were killed or paused at 420,000 operations/s. Goodput was 314,000 writes/s in the next 10 s, and the longest request took 21 s. At 250,000 operations/s, a similar fault cost 14.5 s.
- **`tenure verify`** found outages of up to 13.5 s, and of 35 s in a history during which its own machine reached no server for a while. It found no other violation in 117,156 attempts.

The controller's machine appears to be the limit: it carries an owner's load and its traffic with every server through one tunnel. The other machines were about two thirds busy, and their hosts took up to 40% of their time.

**These figures predate the [planner](../docs/protocols/ownership.md#the-planner),** which has run only on one machine and in the simulator.

## 1,000 processes on one machine

Before the planner, `HOLD=300s RATE=100 GATEWAY_BATCH=10 scripts/many-processes 1000` ran 400 gateways and 100 metadata, 470 storage and 30 backend servers. It had 14 pinned cores of a shared machine, and data on tmpfs.
The backend and the metadata servers were moved to cgroups with 16 and 8 times the CPU weight of the rest. Without that, the idle cluster collapsed on so few cores.

| Figure | Result |
|---|---|
| Formation | 47 s |
| Elections and moved shards in 5 minutes idle and 5 minutes at 100 creates/s | None |
| Cores of all processes, idle and loaded | 9.1 and 11.4 |
| Longest request when the controller and ten more owners, its standbys among them, are killed | **20 s, which exceeds P5.** No request failed. One election took 1.3 s, and the last seal began after 2.6 s; the rest was not traced |

That fault cost 2.5 s with 1,000 processes on all 32 cores, which needed no CPU weights (`HOLD=10s RATE=400 GATEWAY_BATCH=50`, at `135e3ea`), and 2.2 s with 300 processes on the 14.

| Processes | The idle controller's frames/s | Its socket writes/s | Its kB/s sent | Its cores |
|---|---|---|---|---|
| 100 | 598 | 536 | 42 | 0.07 |
| 300 | 1,151 | 934 | 76 | 0.14 |
| 1,000 | 2,020 | 1,335 | 154 | 0.22 |

## One metadata server

The [owner benchmark](../docs/benchmarking.md#one-metadata-server) on a 32-core AMD EPYC virtual machine, over loopback, with `-objects 500000 -duration 2s`. Each figure is one run's best rate
with a p99 of at most 25 ms. The runs alternate.

| Requests/s, a fifth of them reads | One core | Four cores |
|---|---|---|
| `7a4c9e0` | 82,000; 99,000; 90,000 | 157,000; 171,000; 228,000 |
| `6a2e6f6` | 56,000; 84,000; 98,000 | 63,000; 75,000; 103,000 |

On another machine's four cores, the third release reached 218,000, 231,000 and 229,000, and `7a4c9e0` 211,000, 233,000 and 218,000.

With 40 gateways, 6 metadata and 24 storage servers on 24 cores (`scripts/bench-fan-out 40/6/24`), 40,000 creates/s of 1 KiB cost 284, 283 and 293 µs each, at a p99 of 25 ms, in three runs of 5 s.
