# Slow owners, hot shards and the pause of a handoff

## Problem

On 62 servers, one of six owners with 40 ms of delay raised the cluster's p99 from 58 to 239 ms for as long as it lasted, and 5%
packet loss did about the same. Shards were balanced by count alone. A paused owner's keys waited up to 3.6 s with a 2 s lease.

## Which signal shows a slow owner

Only the last option was built. The others were rejected by reasoning, and have no measurements.

| Option | Why not |
|---|---|
| The latency of real requests, at the gateways | It includes the commit, and each log lives on three backend servers, so a slow backend server makes some owners look slow. It also ends once the owner is empty, so a second signal would decide the return, and the two can disagree forever. |
| The owner's own commit latency | The same confusion with the backend, and it misses the delay of the replies. |
| The controller's probes | One observer cannot tell a slow owner from its own slow link, and cannot observe itself. Four probes per second see 5% loss once in 5 s. |
| **Pings from up to five gateways, 20 per second each** | Chosen. The signal is the same with and without shards, and requests pay nothing. The counts travel in the existing heartbeats, so the controller gets no more calls. Each owner answers at most about 100 pings per second at any cluster size. |

Loss sets the rate of pings: 60 per second see 5% loss in 95% of the seconds, and 20 per second in 64%. So with one or two gateways, loss
is detected later than delay. The simulator models a lost packet as a 200 ms retransmission. On a busy real connection a fast
retransmit is quicker, and may stay below the 20 ms margin. Real packet loss was not tested.

A slow owner releases all shards at once. At eight at a time, 85 shards would need 11 rounds of several 40 ms calls each.

The simulated figures are at the end of this file. Ten negative cases moved nothing in 20 seeds each. On real processes behind a
delaying proxy, on a busy machine, a controller with 40 ms of delay was empty after 5.2 s and had its share 8.9 and 9.2 s after the delay ended (two runs).
With 11 processes on two cores and 4,000 requests in flight, 5 to 11% of every owner's answers were late, and none was marked slow.
A fixed threshold low enough for 5% loss would have marked all three. That is why the ratio is compared with the median member's.

## Load

Weights proportional to every shard's rate would follow noise, and give up the exact balance of counts. So only a hot shard has a weight
above 1, and the map holds it, so a new controller moves nothing back. With one key taking a fifth of the requests of four owners, the busiest
owner went from 1.59 times the mean to 1.06–1.15. A request costs one more atomic add. A patch counts like a read, although it costs more.

## The pause of a release

| Change | Longest request |
|---|---|
| Before: gateways poll a moving shard, with a backoff of up to 64 ms (simulated, 3 ms round trip, five seeds) | 109–144 ms |
| The old and the new owner park requests until their part ends (the same seeds) | 76–92 ms |
| Real processes, a drain under 3,000 operations/s, busy machine, alternating: before; after | 162, 159, 193 ms; 86, 42, 66 ms |

A shorter backoff was considered and not built: after a takeover, some 20,000 held requests would poll the servers that are opening their shards.
What remains is about 20 round trips in sequence: the final flush and its commit, the map's commit, and the new owner's first checkpoint.

A release also waited for a throttled flush of its shard. It now lifts the throttle, and a release during an 8 MB flush takes 60–70 ms.

## A paused owner

The lease was the first suspect, but the fence is put 2.01–2.25 s after the pause: the lease plus at most one tick. The rest is the replay. With 24 owners, each of
about 11 successors reads the whole log of up to 4,000 batches, all from the same three backend servers. One machine hides that, since its clusters have two successors.
With each simulated backend server limited to 40,000 messages per second, an assumption based on the measured 10,000 per core, the longest request took 3.02 s.

Fewer successors would cut the reads, but overload those servers and need a second round of moves. More frequent flushes would cost writes all the time.
Instead, the predicted successors read the log while the lease runs out, which is safe because a batch has only one value. The same seed then took 2.17 s,
and 20 seeds 2.13–2.38 s. A wrong suspicion costs those reads, at most once in 5 s. The original 3.6 s was not traced on its machines, so
other causes, such as loading the filters of a full index, may remain.

## Simulated figures

These are from the [simulator](../docs/testing.md#simulation), on virtual time and with the default settings, and not from real machines. The p99 is the latency that 99% of the requests stay below.
The last two rows have a round trip of 3 ms.
Run them with `go test ./internal/simulation -v -run 'SlowOwnerLoses|HotShard|ReleasePauses|TakeoverAfter' -seed-count 4000`.

| Case | Result over 20 seeds |
|---|---|
| One of 2 to 8 owners sends everything 40 ms late | The p99 rises from 5 ms to 130–410 ms. The owner is empty after 4.3–6.0 s, and the p99 is below 6 ms again. |
| One of 3 or 8 owners loses 5% of its packets, with at least three gateways | The owner is empty after 4.4–7.7 s. |
| That owner recovers | It has its share again after 5.8–8.1 s. |
| One key gets a fifth of the requests of four owners | The busiest owner's load falls from 1.59 times the mean to 1.06–1.15. |
| An owner is drained | The longest request takes 74–94 ms. |
| One of 12 owners is paused, or is killed, with 3,500 batches in its log | The longest request takes 2.15–2.37 s, or 0.19–0.42 s. |

## The rule for a slow owner

Up to five gateways ping each metadata server 20 times per second, on connections that no request delays. A gateway pings
several servers at the same instant. An answer is **late** if it arrives more than 20 ms after the first of them. A server's
**utilization** is the share of the last 8 s for which its first event loop was busy. It is **slow** if all of these hold:

| Condition | So that this does not move shards |
|---|---|
| In five of the last 8 s, its share of late answers was at least its utilization, plus four times the median server's share, plus 1.5 percentage points. | Its own load, which a move would only pass on; a single stall; delay or loss in the whole cluster |
| Most of the gateways that ping it share those late answers. | One slow link |
| With its load, the mean utilization of the other owners would stay below 85%. | A loss of capacity that the cluster needs |

If even the first answer takes over 20 ms, no answer to those pings is late, because the gateway or the whole cluster is slow.
A ping does not use the backend, so a slow backend moves nothing either.

A slow controller also gives up that role. If its successor is late from the start, the role is the cause: the successor keeps it, and owns no shards.

Pings continue while a server has no shards. It gets its share back once it has had late answers in at most one of the last
8 s, or is no longer worse than its peers. It stays empty for at least 10 s. That time doubles, up to 640 s, whenever the same
process is slow again. A slow server gets shards at once if the others are 95% busy, or if no other can own them.

## The rule for a hot shard

Every 2 s the controller reads each shard's count of reads and writes. A shard is **hot** if it has had at least 500 requests per second,
and at least twice the rate of the median shard and of its owner's least busy one, for 8 s. Its **weight** is the lower of those ratios. Every other
shard has the weight 1, and the controller gives each server an equal total weight.

- The controller moves the other shards of that owner, so the hot key is not paused. A hot shard moves only if its owner has
  nothing lighter, or is drained, slow or has failed.
- A hot shard displaces at most one server's share of the shards, because the servers that receive them need memory for each.
- A weight falls only after the rate has been a third lower for 30 s, so that shards do not move back and forth.
- A shard gets no weight if the other shards of a server would have less than a tenth of its requests, since moving them gains nothing.

# Busy is not slow

## Problem

On separate machines the rule emptied an owner six times in 15 minutes with no fault, three times at under 4% of late pings. Among 824 servers it deposed every controller after 5 s.
Each incident had added a special case: a third of the members, a sixteenth for mild lateness, a window for relapses, and an exemption for the controller of over 256 servers.

## Options

| Option | Result |
|---|---|
| Subtract each ping's wait in the owner's loop | Not built. It is exact for the process, and misses the machine's network threads, which the same load delays. |
| Require that every ping is late | Not built. It separates a fixed delay from queueing, and gives up on packet loss altogether. |
| The utilization of the whole machine | Not built. Other processes on the machine would hide a real delay. |
| **Allow as many late pings as the loop's utilization** | Chosen. A ping finds the loop busy with that probability, so this is an upper bound on what load can explain. The same number says whether the others have room. |

The worry was that batches fill whatever time is left, so that the loop would be busy at any load. On eight shared cores, the loops of one of three owners were together
1% busy when idle, and 24%, 38% and 32% at 2,000, 10,000 and 25,000 writes/s (one run each). So a delay of 40 ms, which makes every ping late, is still found. The cost is that 5% packet loss is found only on a nearly idle owner.

The controller's own work may lie outside its loop. Never handing the role over would leave takeovers to a really slow machine. So a slow controller hands over, and a successor does so only
after it has once been timely in that role. A role that makes every member late thus moves once, and its holder ends up without shards, which is what a large cluster wants.

## What failed

- **The ratio over the whole window.** With uniform noise, one stall supplied the ratio, and the noise supplied the five late seconds. The old limit of one slow member had hidden that, and
  `TestClusterConvergesAfterRandomFaults` found it. The threshold now applies to each second.
- **Hot shards under overload.** By reading: the shards of an owner that is twice as fast have twice the median rate, so they would have been moved to the slower owners. A shard is now also compared with its owner's least busy one.

## The log of a killed owner

On separate machines a key waited 4.1 s after a kill, and 3.9 s after a pause. That was not traced. But the kill needs no lease, and gets no prefetch, which points to the replay:
11 successors each read 8 to 24 MiB of log from the same three backend servers. Sorting each batch by shard for ranged gets would cut the bytes and double the calls. So the successors
read one stripe each, and exchange records. A successor that does not answer within 0.5 s is replaced by direct reads.

In the simulator, with 3,500 batches and 40,000 messages/s for each backend server, the time from the fence to the last answer after a kill fell from 0.48–0.60 s to 0.17–0.18 s (three seeds).
The simulator charges for messages and not for bytes, so the gain on real machines is unknown.

## Open: a slow member at the end of random faults

`TestClusterConvergesAfterRandomFaults` requires balance 10 s after its faults end, and fails in 2 of 400 seeds, none of which it runs. In both, a member was marked slow in the last seconds
of the faults, and the shortest slow period is also 10 s. One of the two had been paused four times. The other had been paused once, 9 s earlier, while its peers restarted four times,
which probably left too few members in the median.

## The shortest period of slowness

It was 10 s of cluster time, which advances in steps of 2 s. So a member that became slow just before its fault ended got no shards for up to 12 s afterwards, and `TestClusterConvergesAfterRandomFaults` failed in 3 of 500 seeds.
With 6 s, the window of 8 s decides the first recovery, and none of the 500 failed. The periods after a relapse are unchanged.
