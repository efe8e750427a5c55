# Reaching 200 million objects

## The first attempt

At `d712db0`, 40 gateways and 24 owners took 197,871 writes/s for 30 s, with a p99 of 7.5 s. The fill stopped at about 124 million objects, and `tenure verify` reported
373 outages of up to 15 s. Two gateways had saturated links. Three things turned that into a collapse:

- Every append was slow on those gateways, so each was hedged, which doubled their traffic ([extent-batching.md](extent-batching.md)).
- The load generator retried at the next endpoint, which then received twice its share.
- It also gave every gateway an equal share, so the slowest one soon held every request in flight. It now takes the less busy of two.

The three were fixed together, so their separate gains are unknown. The second attempt was at `2cfa13a`; its figures are below.

## The stall every 2 s

The p99 alternated between 62 and 141 ms from one second to the next. The suspects were ours: the step of cluster time, the storage servers' heartbeats and a gateway's
traffic samples all have a period of 2 s. But the owners' queues did not grow during a stall, and the time to refuse a TCP connection rose at the same moment on every kind
of machine. With every Tenure process killed, that time still had a peak at the same phase. So it belongs to the machines.
The likely cause is the guest's reporting of free pages to its host, which has a period of 2 s ([tail-latency.md](tail-latency.md)).

## Left open then

- A slow owner's machine set the p99, since shards were balanced by count and not by latency. See [slow-owners.md](slow-owners.md).
- Logs are hashed to triples of backend servers. In the `widecolumn` run, the busiest triple received five times the puts of the idlest.
- Takeover after a pause took up to 3.6 s, against 2.4 s on one machine. A shorter lease would meet 3 s, and suspect more healthy owners. It was not tried.

# A full cache, and an overload that sustained itself

The earlier fill (`2cfa13a`, 586 cores, no reads) ran at 206,381 writes/s for 993 s, with a p50 of 28 ms, a p99 of 105 ms and 505 µs of CPU per write.
Its ceiling was 297,000 creates/s. The next run added 50,000 reads/s, a patched manifest and eviction, on 411 cores. It took five attempts.

| Attempt | Code | Result at 205,000 writes/s |
|---|---|---|
| 1 | `0f7ce7b` | Collapsed after 15 s, at the first index flush. |
| 2 | + ranged gets | Collapsed after 45 s, and stayed at 55,000/s. |
| 3 | + slow-owner limit, paced resends | Held the rate, but one owner after another lost its lease from 35 s on. Requests failed. |
| 4 | + turns and hedges (`b61c7d7` before its rebase) | No failed request for 280 s and 60 million objects. Collapsed 50 s after refreshes had begun. |
| 5 | + map lane, 2,048 blocked requests | Run at 145,000 writes/s, then at 205,000: see docs/scale.md at `6a2e6f6`. |

No attempt that ended with a report had a wrong answer; attempts 1 to 3 were stopped without one, and their progress lines do not tell failed requests from wrong ones.
The fixes of attempts 3, 4 and 5 came in pairs, so their separate gains are unknown. Each but the last pair has a test that fails without it.

1. **A reply kept its whole chunk.** A get of one 4 KiB block read the 64 KiB value, and the queued reply kept all of it until the loop's turn ended. One backend server's heap held 2.4 GB
   of them. We infer that the page faults lengthened the turn, which queued more gets; log puts then timed out. The reply now copies its range. Backend memory fell from 1.1 GB to 0.3 GB each.
2. **The slow-owner rule chased the load.** It emptied 8 of 24 owners, most at 3% to 6% of late pings. An empty owner's share fell to 0, so it got its shards back, and the next one was emptied.
   The ratio cannot tell this from 5% packet loss, so only the number is limited: a sixteenth of the owners, unless half of the pings are late. One slot still rotates every 10 to 40 s.
3. **Resends multiplied the backlog.** 240,000 held requests were resent 640,000 times per second, directly and through two relays. The delay now grows with a gateway's backlog, and 128 calls at most use relays.
   The first limit, which spared 512 requests on each gateway, was too weak: forty gateways sent their sum to one owner.
4. **A turn had no bound in requests.** Each connection could deliver 512 KiB, which is 2,000 small requests, and an owner has 64 of them. Backend replies waited for the turn, every read was hedged, and the lease expired.
   A connection now yields after 64 requests, and the hedge delay grows with the number of pending reads.
5. **The map queued behind the index.** In attempt 4, a failing owner had 12,811 tasks waiting for a map, whose read shared a connection with thousands of index reads.
   Maps now use the interactive lane, and an owner refuses requests from 2,048 blocked ones, not 16,384.

After the collapse of attempt 4, the disks filled. 668 volumes were condemned, but a volume is removed only once every shard has reported, and some shard was always between owners.
Nothing fixes that yet.

## Wrong guesses

- The gateway's one loop used 0.95 cores, so we took it for the cause of the 100 ms median. Half of the gateways in attempt 4 added loops by the process's CPU time instead. They used 1.11 cores against 0.88,
  took 10% more of the requests, and answered in 84 ms against 74. That was not landed. The round trip to a gateway's machine was itself 12 ms at the median, through its tunnel.
- The first run of the expiring bucket had 55 timeouts, all on two of the four load machines, while 164 other machines started. The host took 50% of one's CPU time, and its round trip reached 1.2 s.
  That run was abandoned after 457 s, and the next had a newer binary.
- A rolling restart left 16 owners down. `scripts/deploy/host` took a process for exited once its command line was gone, and the new process could not bind the port.

## Left open

- An owner has one loop, which these machines saturate at about 9,000 writes/s with their reads and refreshes. More cores do not help it; more owners do.
- Refreshes do not yield to clients as relocation does.
- A ranged get still reads and hashes its whole chunk.

# 1,000 machines

The run at `9962e02` failed; docs/scale.md at `6a2e6f6` has its figures. Starting the machines took 10 minutes and copying the files 5, which left 30 s of load, on cold connections.
The idle cluster already changed its controller every 5 s, and former controllers were marked slow. We infer that the controller's own work makes its answers to pings late.
Next steps, none of them tried: exempt the controller from that rule or make its work cheaper, and let each gateway append to a few volumes, so that it does not open connections to every storage server.
Earlier, 1,000 processes on one machine had survived the same kill with a longest request of 3.4 s, before the slow-owner rule and the event loops existed.

# With the flow control

Every run used `tenure bench --phases` with `--retry errors`, so a `503 SlowDown` ends a request. Costs include the load machines and the time to start.

| Run | Code | Core-hours | Result |
|---|---|---|---|
| Scripts and power loss, 14 machines | `32a45b5` | 1 | No loss. `verify` reported outages of 21 s: its own attempt timeout, on connections to gateways that had lost power. |
| 10 gateways, 6 owners | `162ede4` | 14 | See [the figures](figures-on-separate-machines.md). It carried twice the load that we expected to be its limit. |
| 40 gateways, 24 owners, first | `d6e5e16` | 185 | 205,000 writes/s with no failure, at a p50 / p99 of 80 / 200 ms. Longest request: kill 2.5 s, pause 3.6 s. At twice the load 199,600 writes/s, falling to 171,000 in the last 5 s. |
| Variants on the same machines | `a9ecd83` | 50 | Below. |
| 40 gateways, 24 owners, second | `ce7a543` | 238 | [The figures](figures-on-separate-machines.md). |
| `scripts/bench-overload` on 16 machines | `3745afd` | 55 | Below. |
| 1,000 machines | `3cd2b03` | 440 | [The figures](figures-on-separate-machines.md), and below. |
| Power loss, 14 machines | `889aa9e` | 1 | [The figures](figures-on-separate-machines.md). |

## The tail at 205,000 writes/s

The target was 2.5 times the p99 of a tenth of the load, or about 130 ms. Half of the load met it, at 85 to 91 ms. Counting the waiting tasks of a gateway and an owner (Little's law) gave 36 ms for
the append and 48 ms for the owner, of which 37 were its log put and fence get. Disks were a fifth busy, and no Tenure thread was near a full core. Each gateway's machine spent 1.4 cores on its tunnel, and
the gateways made 241,000 socket writes/s, about one for each request to an owner.

Each variant ran for 20 s at 200,000 writes/s, on all 40 gateways, in a cache that was not full:

| Variant | p50 / p99, ms | Gateways' socket writes/s | Cores: metadata, storage |
|---|---|---|---|
| A connection to the owner for each loop, no hold | 82 / 220 | 236,000 | 13.9, 14.4 |
| One connection; a write waits for the last one's reply, at most half of the mean delay | 67 / 182 | 138,000 | 11.7, 14.2 |
| At most the mean delay (kept) | 64 / 162 | 118,000 | 12.5, 14.2 |
| At most twice the mean delay | 66 / 163 | 113,000 | 12.9, 14.2 |
| Half of the delay, and owners hold replies too | 67 / 165 | 136,000 | 13.6, 14.4 |
| The mean delay, and appends overlap after 4 ms (kept) | 55 / 139 | 130,000 | 12.7, 17.6 |

The second full run had both changes, on other machines, and its p99 was still 166 to 229 ms. The mean PUT took 61 ms on the fastest gateway's machine and 121 ms on the slowest, which carried
3,900 bodies/s against 6,700. A bare round trip between two gateways had a median of 17 ms. So the bytes through each tunnel remain the limit, and the target is missed. A gateway sends each body twice;
having the first storage server forward it would remove a third of those bytes, and was not built. Fewer than 386 cores were not tried, since the tail was already too long.

Wrong guesses:

- Some connections to storage servers were paced by BBR at 200 to 300 Mbit/s, which would stretch a batch over 20 ms. With CUBIC on ten gateways, the mean PUT took 87 ms against 88.
- We took the tunnels of the load machines for a part of the tail, and used 44 machines in place of 24. The round trip to one fell from 14 to 8 ms, and the p99 did not. It did let the generators send all but 0.5% of twice the load, against 13%.
- We blamed the pacing of a handoff's backlog for the 2.5 s after a kill. It was not changed. With filters loaded during the takeover, among other changes, a kill cost 1.0 s.

A pause still costs 3.5 s, against a target of 3 s: 2.04 s until the seal, 0.3 to 0.8 s until the last successor served, and 0.6 s of backlog. A lease of 1.5 s should meet it, and was not tried.
Listing the full cache ran at 410 pages/s and 34 ms of the owners' CPU for each page, with the covered entries of two earlier turnovers still in the index.

## 1,000 machines again

Starting the machines took 11 minutes, and copying the files and starting the servers 2. Each load machine used twelve gateways, to limit the pairs of machines. The cluster was not yet healthy 47 s after `tenure create` began,
and had seven elections in that time. The first 100 s of load had none.

From 180,000 operations/s, five controllers in a row were replaced within 2 to 8 s, four of them with an expired lease. Two counted themselves as slow, with 90% and 88% of their pings late, against a median of 1 to 2%.
The last of the series held its role through 600,000 operations/s, but marked storage servers as down when its polls timed out, and one such moment coincided with a second in which a load machine had almost only refusals.
We infer that a new controller's connections to 700 machines saturate its tunnel, in which its own log puts then wait. No profile or packet count confirms that, and there was no budget for a second run.
Untried: a controller that gives up its shards before it leads, and more cores for the metadata servers.

`tenure status` and `tenure verify --config` ask every node at once. From one machine of two cores, all 779 then timed out, and the verifier's own requests stalled for 30 s. The second history was recorded without `--config`.
The first fault ran at 250,000 operations/s because we had guessed a ceiling of 360,000, so it was repeated at 420,000.

## Benchmarks of overload

A low priority beside a busy loop gave capacities that changed with the number of runnable threads, so `scripts/bench-overload` uses a CPU quota. That is steadier, but not steady: with 5% of a core for each owner, three
equal virtual machines found capacities of 1,960, 3,710 and 7,613 operations/s. A role under a small quota forms very large batches, so its cost for each request depends on its own backlog, and the quota's period adds to every round trip.
A goodput above C therefore means that the probes ended too low. Steps of 5% took over five minutes to find C, and became a bisection.

Two reports of wrong answers were the checker's. A cache of 256 MiB turns over in seconds, and in an overload a racing create took up to 20 s, so the winner could be evicted before the loser or the read arrived.
The checker now applies the minimum age there too.

In the fault suite, the first bottleneck limited each link to an owner. With one owner left, the prober and the verifier then needed more than an equal share themselves, and were rightly refused. The limit now covers all links of a sender.

# With the planner, log witnesses and early seals

**The question, written before the run:** do 40 gateways and 24 owners hold 200,000 writes/s of 8 KiB and 60,000 reads/s with real syncs and links, with 200 million objects stored, eviction and the default `retry_window`?
Where does the time go, and what gives way first under more load, a hot manifest, real sizes, a repair and a paused controller?

One machine cannot answer that: the objects need 3.5 TB, their copies 3.3 GB/s, and loopback has no queues. The smallest cluster that stores them has about 150 storage hosts.
A tenth of it runs first, only to check the scripts and to size the roles.

That run is in [where-the-time-goes.md](where-the-time-goes.md). **The next questions:** does a cache that is [larger than its disks](full-cache-disks.md) now stay writable at a real rate, through the loss of a storage server?
A tenth of the shape with quotas of 10 GiB answers that. And does the full shape then hold 200 million objects through the five faults?
