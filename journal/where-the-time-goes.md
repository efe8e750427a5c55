# Where the time goes

## The latest run

One run at `aa45e621`, with the servers of the second run below, 36 load machines, TLS between nodes and default settings. It cost 241 core-hours.
The **fill** is 920 s of an open loop of 202,000 writes/s of 8 KiB, 67,000 reads/s and one patched manifest. The **full cache** is the next 160 s, at 192 million objects, with a kill and a pause of an owner.
The **burst** is 8 million creates from 60,000 connections, into that cache. A cell with three figures has the 50%, the 90% and the last machine.

**These machines lost a quarter as much time to their hosts as those of the second run, so the columns do not measure the code.** [A quarter of the shape](speed-on-separate-machines.md) ran beside `c647f681`, and has each change's gain.

| | This run | The second run | The limit, or the cause |
|---|---|---|---|
| **How long, beside the limit** | | | |
| Fill | 920 s; 244 s | 980 s; 263 s | It ran at the offered rate. The limits use the second run's `iperf` rate of 21.4 GB/s for all gateways, which was not measured again |
| Burst | **17.6 s; 6.6 s** | 19.1 s; 9.2 s | 454,000 creates/s. Forwarding lowers the limit, from 25.8 to 17.7 KB through a gateway |
| A typical request of the fill | **28 ms; 11.5 ms** | 39 ms; 16 ms | Five bare round trips (2.2, 2.1, 2.4, 1.8 and 1.8 ms), and two syncs of 0.6 |
| Its p99; five times a bare round trip's | **95; 105 ms** | 274; 250 ms | The round trip is between two gateways |
| The full cache: median; p99 | **61; 317 ms** | 46; 218 ms | Without the 10 s around the pause, each 5 s had a p99 of 139 to 385 ms, and mostly about 175 |
| **When machines finished** | | | |
| Burst, by load machine | 16.2 / 16.8 / 17.6 s | 19.1 / 20.5 / 21.5 s | |
| Fill, creates/s by gateway | 5,380 / 4,669 / 3,310 | 5,279 / 4,505 / 2,907 | All end together in an open loop, and clients give a slow gateway less |
| The longest request at an owner's kill; around its pause | 1.2 s; 2.4 s | 1.6 to 4.3 s | The seal came 0.3 s after either |
| **A put: typical; slowest 1%, in ms** | **Fill; full cache; burst** | **Fill** | |
| Admission | 0, 0; 0, 2; 0, 257 | 0, 12 | The flow control, toward a slow owner |
| Two copies of the body | 10, 22; 12, 16; 34, 50 | 13, 61 | In the fill the call takes 4.4 ms, of which the disk 0.6. The rest is the wait for a batch and for the slower copy |
| The owner | 18, 99; **50, 216**; 53, 502 | 25, 187 | In the fill 8 ms in the owner (log put 2.8, fence get 1.8, waits for both), 2.4 on the wire, and about 6 in the gateway's hold of frames |
| **Shares of the cores, %,** without the busiest tenth | **Gateway, owner with backend, storage: fill; full cache** | **Fill** | |
| Computing | 16, 13, 6; 16, 25, 9 | 14, 13, 5 | Tenure in user mode |
| Sending | 47, 40, 31; 44, 42, 45 | 43, 40, 34 | The tunnel, the kernel's workers, and Tenure in the kernel |
| On disk | 0, 0.6, 2; 0, 0.6, 1.8 | 0, 0.7, 1.9 | Idle with a disk request pending |
| Waiting for the host | 2, 2, 1; 2, 2, 2 | 8, 7, 6 | Steal time |
| Waiting for requests or replies | 37, 46, 59; 37, 33, 42 | 35, 41, 51 | Idle. In the burst still 30, 32, 43, behind gateways' tunnel threads that were 71% busy |
| **Why the last were last in the fill: its mean, and the median machine's** | | | |
| Gateway, a put | 50 and 28 ms | 78 and 41 ms | A slower machine: 35% steal time, against 3% |
| Metadata server, a call | 26 and 9 ms | 25 and 13 ms | Probably a slower machine, though without steal time: it needed 1.6 times the CPU time for a write, and was emptied repeatedly |
| Storage server, an append | 7.4 and 0.8 ms | 3.7 and 1.1 ms | A slower machine: 51%. Gateways gave it a ninth of the bytes |
| Backend server, a log put | 1.9 and 0.8 ms | 2.6 and 1.2 ms | The machine of that metadata server |

No request failed, and no answer was wrong or unprotected. `tenure verify` found P1 to P5 kept in 127,570 attempts, with a longest outage of 1.4 s. A listing of another bucket returned all of its 1,047,038 acknowledged keys.
16,300 requests got `503 SlowDown` in the 10 s around the pause, most of them just before it, while that owner was being emptied as slow. The burst had 1,481. Neither was traced.

| Target | Result |
|---|---|
| A burst where gateways are the limit: 1.4 times `c647f681` | **Missed:** [1.2 times](speed-on-separate-machines.md#forwarded-appends). Into the full cache, owners limit it too |
| A typical request within twice the limit | **Missed:** 2.4 times in the fill, and about 4 times in the full cache. A quarter of the shape has 1.9 to 2.0 |
| Half of the p99 of `c647f681` | **Missed.** On the same machines it was level among 6 owners, and [a third lower](refreshes-on-840-servers.md) among 100 |
| A full owner's CPU time: 1.25 times an empty one's | [1.19 to 1.22](full-servers.md), on a corrected benchmark on which the old code has 1.27 to 1.32 |
| Light load within 10% of `7f9a478` | [Two of three rows](light-load.md); the wide shape is missed |

**What stands in the way,** worst first:

1. **A full cache's refreshes pass through the owners.** They read 61,000 objects a second and copied 400 to 500 MB, which tripled an owner's traffic and doubled its computing. Its log put then took 7.4 ms instead of 2.8, and a put's time at the owner 50 instead of 18.
   Refreshes do not yield to clients. Copying between storage servers, or in a process that owns no shard, would take those bodies off the owners. Neither was built.
2. **Batching trades packets for latency.** A gateway sends an owner 210 requests a second, so its hold of frames costs 6 ms. [Shorter waits](light-load.md#shorter-waits-on-separate-machines) gained 2.5 ms, for 45% more packets at owners.
3. **The tail is that of a request's own gateway and owner,** and a key has one owner. [Perfect hedges](stalled-machines.md) around all other servers would gain 8% in the simulator.
4. **A gateway's packets are nine tenths with clients** in a burst, and S3 has one request for each object.

## The two earlier runs

Two runs on 256 virtual machines, with TLS between nodes and default settings. Both had 40 gateways of four cores, 24 metadata servers, storage servers of one core, 20 load machines and one for `tenure verify`.

- **The first,** at `b6ca44ba`, had 157 storage servers, and 15 machines for the backend: 421 cores.
- **The second,** at `db6b71ef`, had 172 storage servers with quotas of 23 GiB, and a backend server beside each metadata server, on four cores: 429 cores.

**These machines share hosts.** Their speeds differ by up to a factor of two and change within seconds, and their traffic passes through tunnels that use their own cores.
A bare round trip was about 40% shorter in the second run, so **the gain in latency is not that of the code alone.** No change was measured by itself at this size.
`scripts/deploy/sample_host.py` sampled every machine each 5 s, and `report_time.py` computed the shares and stages. [scale.md](scale.md) has the questions.

The **fill** is 980 s of an open loop of 205,000 writes/s of 8 KiB, 60,000 reads/s and one patched manifest, into a cache of 200 million objects. The **burst** is a closed loop of 8 million creates from 60,000 connections,
into the full cache. A cell with three figures has the 50%, the 90% and the last machine.

| | First run | Second run | The limit, or the cause |
|---|---|---|---|
| **How long, beside the limit** | | | |
| Fill | 980 s; 245 s | 980 s; 263 s | It ran at the offered rate. A write and its share of reads put 28 KB through a gateway's machine, and all 40 passed 22.8 and 21.4 GB/s with `iperf` |
| Burst | 23.6 s; 8.6 s | **19.1 s; 9.2 s** | The same links, at three times 8 KiB. That is 410,000 creates/s, against 870,000 |
| A typical request of the fill | 73 ms; 27 ms | **39 ms; 16 ms** | Five bare round trips under that load (4.0, 3.1, 3.4, 1.9 and 1.9 ms in the second run), and two syncs |
| Its p99; five times a bare round trip's | 655; 505 ms | 274; 250 ms | The round trip is between two gateways |
| The same in the full cache | Collapsed | 218; 230 ms | The median was 46 ms. The aim of 100 ms is missed |
| **When machines finished** | | | |
| Burst, by load machine | 23.6 / 27.6 / 62.2 s | 19.1 / 20.5 / 21.5 s | The last of the first run lost 71% of its time to its host |
| Fill, creates/s by gateway | 5,365 / 4,235 / 2,448 | 5,279 / 4,505 / 2,907 | All end together in an open loop, and clients give a slow gateway less |
| Takeover after a kill, by successor | 2.1 / 2.3 / 3.0 s | 0.8 / 0.9 / 0.9 s, and 0.4 / 0.5 / 0.5 s | In the first run, the owners were also relocating |
| After an owner's pause | 1.7 / 2.2 / 2.8 s | 0.8 / 0.9 / 1.1 s, and 0.9 / 1.1 / 1.1 s | The seal came after 0.6 to 0.8 s |
| After the controller's pause | 1.5 / 1.7 / 3.1 s | 1.0 / 1.0 / 1.0 s | In the second run, its backend server was paused too |
| After a host with three roles is destroyed | 2.4 / 2.7 / 4.2 s | 1.6 / 1.7 / 1.7 s | From the start of the command that destroys it |
| The longest request of those faults, by load machine | 3.4–4.9 / 3.6–5.1 / 3.6–6.1 s | **0.8–1.4 / 0.8–1.5 / 1.6–4.3 s** | The last load machine had such requests without a fault too, up to 11.5 s. Eight of them lost over 43% of some 10 s to their hosts |
| **A put of the fill: typical; slowest 1%** | | | |
| Admission | 0; 61 ms | 0; 12 ms | The flow control, toward a slow owner |
| Two copies of the body | 17; 100 ms | 13; 61 ms | In the second run the call takes 6.2 ms, of which the disk 0.7. The rest is the wait for a batch and for the slower copy |
| The owner | 40; 418 ms | 25; 187 ms | 11 ms in the owner (log put 3.5, fence get 1.9, waits for both), 3.4 on the wire, and about 7 in the gateway's hold of frames |
| **Shares of the cores in the fill, %,** without the busiest tenth | **Gateway; metadata; storage; backend** | **Gateway; metadata and backend; storage** | |
| Computing | 16; 15; 6; 9 | 14; 13; 5 | Tenure in user mode |
| Sending | 41; 34; 37; 47 | 43; 40; 34 | The tunnel, and Tenure in the kernel, which is 6 to 11 of these points and includes the submission of disk writes |
| On disk | 0; 0; 2.5; 1.7 | 0; 0.7; 1.9 | Idle with a disk request pending. The disks were 9 to 24% busy |
| Waiting for the host | 11; 14; 11; 11 | 8; 7; 6 | Steal time |
| Waiting for requests or replies | 34; 40; 41; 32 | 35; 41; 51 | Idle. In the second burst still 31; 23; 46, behind tunnel threads that were 66% busy |
| **Why the last were last: its mean, and the median machine's** | | | |
| Gateway, a put | 176 and 73 ms | 78 and 41 ms | A slower machine: 48% and 46% steal time, against 6% and 3% |
| Metadata server, a call | 45 and 24 ms | 25 and 13 ms | A slower machine: 41% and 21%. In the first run, episodes of 40 to 60% lasted 20 to 60 s, and the owner then took 70 to 270 ms |
| Storage server, an append | 18 and 1.9 ms | 3.7 and 1.1 ms | A slower machine: 35% and 36%. Gateways avoided it, and rebalancing then copied volumes to it |
| Backend server, a log put | 170 and 2.6 ms | 2.6 and 1.2 ms | In the first run a slower disk: during a wave of merges it was fully busy for 80 s, at times with 1 to 8 MB/s |
| All at once: the backend's writes | 200 to 890 MB/s | 210 to 580 MB/s | More work. In the first run all 256 shards merged at the same time, and the mean put then took 102 ms against 59 |
| **The end of the fill** | **No write for 110 s, an outage of 92 s, and 1,569 failed requests** | **200 million objects, and no failed request** | The first run's disks were full at 196 million: see [full-cache-disks.md](full-cache-disks.md) |

### What they show

1. **A cache whose disks filled collapsed, and stayed damaged.** That was the worst gap. In the second run the limit of the disks bound within 2% of the cache's size, and 358 GiB or more stayed free.
2. **The tail is that of the machines,** multiplied by five round trips. An owner needs half of its cores, so it saturates when the host takes the other half.
3. **Sending costs three times as much as computing,** and mostly for each packet. With 960 pairs of a gateway and an owner, a call carried 1.2 requests.
4. **The burst takes 2.1 times its limit, and a typical request 2.5 times.** A gateway's tunnel passed 299 MB/s in 48,000 packets/s, and 535 MB/s with the large packets of `iperf`.

**What stands in the way.** A gateway sends each body twice, so a chain through the first storage server would take a third of the bytes off the machines that limit the burst. One batch for each owner during the hold of frames would
save calls, but no packets. Neither was built. A shorter tail on such machines needs fewer round trips, or a second owner to hedge to, and a key has one.

## Beyond the main job

| Load | Run | Result |
|---|---|---|
| Twice the rate for 30 s, with an owner killed | First | 250,000 writes/s within 1 s. The generators did not send 30%, and the longest request took 27 s |
| | Second | 394,000, at a p99 of 770 ms. 0.5% were refused and 1.3% not sent. The longest took 3.7 s, and the next 5 s had a p99 of 340 ms |
| A destroyed storage server, at the full rate | First | The disks were still full of condemned volumes, so it collapsed again |
| | Second | No request failed. Its 69 volumes were copied at once, beside the doubled load. The end of the repair was not timed |
| 256 listings at once | First | 32 to 38 pages/s, and some ranges failed: see [listings.md](listings.md#a-queue-of-listings) |
| | Second | 250 to 280 pages/s. Both were stopped early, so no listing was compared with the acknowledged keys |
| Real build-cache sizes, with a mean of 47 KB | First | 56,000 writes/s at a p99 of 354 ms, 94,000 at 647 ms, and 119,000 at most |
| 40,000 patches/s of one manifest, beside 50,000 writes/s | First | 21,800 patches/s, which queued for 5.4 s. The other keys had a p99 of 498 ms |
| 2,000 clients that read and replace one key | First | 8 replaces/s succeeded, and 4,800 were refused |
| Two kills and two pauses, with the owners at `b902fcdf`'s code | Second | The last successor served after 0.6 and 0.3 s, and after 0.8 and 0.9 s. The longest request at the median load machine took 1.3, 0.5, 0.9 and 1.0 s |

No answer was wrong in either run. In the first, `tenure verify` found 128 violations in 687,617 attempts, all of P5. In the second it found P1 to P5 kept in 900,132, with a longest outage of 2.7 s.
Afterwards 167,000 and 265,000 random objects, and all 22,000 manifests, were right byte for byte. In the second run a slow controller handed over its role once without an injected fault.
The runs cost 329 and 300 core-hours, and two at a tenth of the size 15.
