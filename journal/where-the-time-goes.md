# Where the time goes

One run at `b6ca44ba` on 256 virtual machines, with TLS between nodes and default settings. The servers had 421 cores: 40 gateways of four, 23 metadata servers of three, 15 backend servers of two,
156 storage servers of one, and a host of six with the last three roles. Twenty machines of four cores ran `tenure bench`, and one `tenure verify`.

**These machines share hosts.** Their speeds differ by up to a factor of two and change within seconds, and their traffic passes through tunnels that use their own cores.
`scripts/deploy/sample_host.py` sampled every machine each 5 s, and `report_time.py` computed the shares and stages. [scale.md](scale.md) has the question and what failed.

The **fill** is an open loop of 205,000 writes/s of 8 KiB, 60,000 reads/s and one patched manifest, into a cache of 200 million objects. The **burst** is a closed loop of 8 million creates from 60,000 connections,
into a cache that held 130 million. A cell with three figures has the 50%, the 90% and the last machine.

| | Measured | The limit, or the cause |
|---|---|---|
| **How long** | | |
| Fill to 190 million objects | 980 s, at the offered rate | 233 s. A write and its share of reads put 28 KB through a gateway's machine, and all 40 together passed 22.8 GB/s with `iperf` |
| Burst | 340,000 creates/s until half had finished | 930,000/s, or 8.6 s, at three times 8 KiB. The storage machines passed enough for 1,080,000/s |
| A typical request of the fill | 73 ms | 27 ms: five bare round trips under that load (8.0, 5.0, 5.7, 2.9 and 2.9) and two syncs of 1 ms. With idle machines, 12 ms |
| Its p99 | 655 ms | A bare round trip to a gateway had a p99 of 83 to 101 ms. The target of five times that is missed |
| **When machines finished** | | |
| Burst, by load machine | 23.6 / 27.6 / 62.2 s | The last one lost 71% of its time to its host |
| Fill, creates/s by gateway | 5,365 / 4,235 / 2,448 | All end together in an open loop, and clients give a slow gateway less |
| Takeover after a kill, by successor | 2.1 / 2.3 / 3.0 s | The seal took 0.5 s. The longest request was 4.0 s at the median load machine |
| After an owner's pause | 1.7 / 2.2 / 2.8 s | 0.8 s, and 3.4 s |
| After the controller's pause | 1.5 / 1.7 / 3.1 s | 0.7 s, and 4.9 s |
| After the host with three roles is destroyed | 2.4 / 2.7 / 4.2 s | At most 1.5 s, and 4.6 s |
| **A put of the fill, by stage** | **Typical; slowest 1%** | |
| Client to gateway and back | About 16 ms; not measured | The client's median, less the stages below |
| Admission | 0; 61 ms | The flow control, toward a slow owner |
| Two copies of the body | 17; 100 ms | The call takes 8.7 ms, of which the disk 1.0. The rest is the wait for a batch and for the slower copy |
| The owner | 40; 418 ms | 18 ms in the owner (log put 5.3, fence get 2.9, waits for both), 6 on the wire, and about 12 in the gateway's hold of frames |
| **Shares of the cores in the fill, %,** without the busiest tenth of machines | **Gateway; metadata; storage; backend** | |
| Computing | 16; 15; 6; 9 | Tenure in user mode |
| Sending | 41; 34; 37; 47 | Tenure in the kernel (7; 6; 8; 11, with the submission of disk writes), and the tunnel |
| On disk | 0; 0; 2.5; 1.7 | Idle with a disk request pending. The disks were 12% and 24% busy |
| Waiting for the host | 11; 14; 11; 11 | Steal time |
| Waiting for requests or replies | 34; 40; 41; 32 | Idle. In the burst still 30; 38; 33; 41, behind tunnel threads that were 71% busy |
| **Why the last were last** | | |
| Gateway | 176 ms for a put, against 73 | A slower machine: 48% steal time against 6%, and a fixed computation took 1.23 times as long |
| Metadata server | 45 ms in the owner, against 24 | A slower machine: 41% steal time. Episodes of 40 to 60% lasted 20 to 60 s and came to every owner in turn, which then took 70 to 270 ms |
| Storage server | 18 ms for an append, against 1.9 | A slower machine, with 35% steal time. Gateways avoided it, and rebalancing then copied volumes to it |
| Backend server | 170 ms for a log put, against 2.6 | A slower disk: during a wave of merges it was fully busy for 80 s, at times with 1 to 8 MB/s. Requests took up to 10 s in that period |
| All at once | A mean put of 102 ms, against 59 | More work: all 256 shards merge at the same time, which raises the backend's writes from 200 to 500 MB/s every 60 s, and twice to 890 |
| **The end of the fill** | **No write for 110 s, and an outage of 92 s** | The disks were full at 196 million objects: see below |

## What it shows

1. **A cache whose disks fill collapses, and stays damaged.** This was the worst gap, and it is not one of speed: see [full-cache-disks.md](full-cache-disks.md).
2. **The tail is that of the machines,** multiplied by five round trips. An owner needs half of its three cores, so it saturates when the host takes the other half.
3. **Sending costs twice as much as computing,** and mostly for each packet. With 960 pairs of a gateway and an owner, a call carried 1.25 requests.
4. **The burst is 2.7 times slower than its limit.** A tunnel passed 256 MB/s in 40,000 packets/s, and 570 MB/s with the large packets of `iperf`.

## Beyond the main job

| Load | Result |
|---|---|
| Twice the rate for 30 s, with an owner killed | 267,000 writes/s within 1 s before the kill, and 234,000 after it. The generators did not send 30%, and the longest request took 27 s |
| Real build-cache sizes, with a mean of 47 KB | 56,000 writes/s at a p99 of 354 ms, 94,000 at 647 ms, and 119,000 at most, which is 5.6 GB/s |
| 40,000 patches/s of one manifest, beside 50,000 writes/s | 21,800 patches/s, which queued for 5.4 s. The other keys had a p99 of 498 ms |
| 2,000 clients that read and replace one key | 8 replaces/s succeeded, and 4,800 were refused |
| 256 listings at once, after 154 million evictions | 32 to 38 pages/s at a median of 2.5 s, and some ranges failed. It was stopped after 100 s: see [listings.md](listings.md#a-queue-of-listings) |
| A destroyed storage server, at the full rate | The disks were still full of condemned volumes, so this ended in a second collapse |

No answer was wrong in any run. `tenure verify` found 128 violations in 687,617 attempts, all of P5. Afterwards 167,000 random objects and all 22,000 manifests were right byte for byte.
