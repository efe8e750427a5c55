# The cost of a create in a wide cluster

## Problem

With 40 gateways, 24 owners and 24 storage servers on 24 cores, creates of 1 KiB reached 1.08 times the rate of `7f9a478`. The goal was 2 times. **It is missed, and the rate is still about level.**

## Method

The shape was scaled down to eight cores of a busy 32-core AMD EPYC virtual machine. Shapes are gateways, owners and storage servers. The host took up to 42% of the time of cores that halted,
so most runs had a `SCHED_IDLE` process spinning on each, which left 0 to 11%. A message then still cost about 100 µs, so each process ran at less than half of its rate in the full shape. **The full shape was not run.**

Alternating runs differed by a factor of three. So most trials ran two clusters at once, on the same cores and on tmpfs. Their CPU times then differ by 1 to 2% without a cause.
Context switches are from `/proc/PID/task/*/schedstat`, and their causes from `perf record -e cs`.

## What a create takes

14/16/8 on the disk, with 340 clients, at 8,900 creates/s and 608 µs for each. A call is two socket writes, unless it shares them.

| For each create | Calls | Syncs | What sets the number |
|---|---|---|---|
| Client and gateway | 1 | | |
| Gateway and owner | 0.72 | | The rate of one pair. Almost no socket write held a second call |
| Gateway and storage servers | 0.28 | 0.28 | Up to 125 appends/s for each gateway |
| Owner and backend: puts; fence gets; lists of leases | 0.51; 0.35; 0.09 | 0.08 | Up to 125 commits/s for each owner |
| Owner and log witnesses | 0.50 | Not counted | The same |
| Pings, heartbeats and maps | About 0.2 | | 100 pings/s for each owner |

That is 9.4 packets, and 1.7, 2.0, 1.3 and 0.5 context switches in gateways, owners, storage and backend servers. In a profile, waking a process and switching to it had a quarter of the time, and no function of ours over 1.3%.
The CPU time follows the messages, and **more than half of those are paid for each second and process, and not for each request.**

## Each change by itself

| Change | Guess | Result | |
|---|---|---|---|
| `b034ff56`: a loop keeps its thread by its mean rate of turns | One pause of 10 ms parked it for 16 turns. Under steal, Go's runtime then had nine tenths of a loaded gateway's context switches | With 33% steal 0.93, 0.98 and 0.97 of the CPU time. Without steal 0.99 and 1.01 | Kept |
| Always keeping the thread | Idle processes would gain | Go's monitor thread then wakes 100 times a second. With a threshold of 100 turns/s, an idle gateway already took 16 to 24% more under steal | The threshold is 125, and was not measured itself |
| `bc09fa23`: no hold of frames on a pair with less than one call in a reply's delay | Such a hold merges few, and misses commits | 8/10/4 with 100 clients: 0.99, 0.99 and 1.09 of the rate. At 5,000/s the median was 0.97, 0.84 and 0.96, and the p99 1.04, 0.80 and 0.86. At 2/3/3, one run: 1, 8 and 128 clients got 0.98, 1.13 and 0.98 | Kept |
| An owner does not wake for requests while its log batch waits for the pacer | They cannot commit earlier anyway | A fifth fewer context switches in owners and 0.96 of the CPU time at 5,000/s, but 0.96 of the rate in a closed loop. It also delays lookups, which share the connection | Not kept |
| A tenth of the pings | They are most of an idle cluster's calls | 0.97 and 0.99 of the CPU time | Not kept: it would delay the detection of a slow owner |
| Twice the pacer's intervals | Commits are the largest term | 0.7 to 0.8 of the commits, but 1.28, 0.87 and 0.86 of the rate, in alternating runs | Not kept |
| One batch for each owner during the hold | It saves calls | Gateways sent 0 to 3% more frames than socket writes with up to 340 clients, and 12% with 1,360. That bounds the saving of calls | Not built |
| 4 owners instead of 16 | | 13,600 creates/s at 346 µs, against 7,500 to 11,400 at 545 to 608. With 1,360 clients 287 µs against 383 | A matter of deployment |

With both kept changes, three alternating runs of 14/16/8 on the disk gave:

| | `7f9a478` | Before | After |
|---|---|---|---|
| Creates/s | 9,800, 10,000, 10,100 | 8,700, 8,500, 11,000 | 7,500, 8,900, 11,400 |
| CPU time for each, µs | 567, 580, 630 | 654, 665, 589 | 604, 608, 545 |

## What stands in the way

- **Pairs.** With a rate *r* and a hold *T*, a pair sends 1 / (*rT* + e^(−*rT*)) frames for each request. At 60 requests/s and 8 ms that is 0.9, so only a much longer delay would merge them.
- **Relays** that each serve a group of owners would make pairs busier. For 100 owners in four groups I estimate 16% fewer packets, for two more hops and a new way to fail. They were not built.
- **Owners that the load does not need.** The last row of the table is the only large gain. A controller could keep such owners as standbys, but would then have to move shards at the start of each burst.
- **The fence get cannot ride on the put's replies.** With replicas A, B and C, B stores the batch, then A and B the fence, and the seal lists A and C. C then stores the batch, and B and C have both reported no fence.

## Lookups

A profile of Zipf lookups on four cores had 39% of the gateways' time in socket calls, mostly with clients, 11% in opening bodies, and 10% in the calls to owners. The rest is flat.
Nothing was changed for them, and the goal of twice `7f9a478`'s rate remains missed. [Bazel's cache](bazel-cache.md#first-lookups) has the lookups that miss the owner's cache.
