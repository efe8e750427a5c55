# A controller that only controls

## Problem

The controller of 779 servers lost its lease without a fault ([large-clusters.md](large-clusters.md)). It was also an owner, the poller of every storage server and copy, the receiver of every heartbeat, and the sink of all usage reports.
The first remedy stretched each interval with the cluster's size, and stopped announcing maps above 48 receivers. So small test clusters ran other branches than large ones, and a large one noticed everything later.
Two terms escaped it. One dead storage server starts about 700 copies, each of which was polled four times a second. And the sum of usage reports grew with owners times volumes.

## How the planner changes the map

| Option | Outcome |
|---|---|
| A message type for each transition, with its precondition | Dropped on paper. There are about 15, and two carry much state: a registration needs the planner's view of all servers, and a cutoff the collector's rules. The controller would have run both |
| The planner as a second writer of maps | Breaks R12 |
| The planner runs its transitions on its own draft, and sends the delta. The controller checks that what it has read is unchanged | Built, as R37. No policy code changed, and the check is one comparison of versions |

The check is coarse, which costs nothing: only the planner changes volumes, and it has one plan in flight. So only an election, a drain or a new copy count makes a plan stale, and the transitions then run again.
Buckets are checked one by one, since clients may change them continuously. `spec/plan.pml` needs no check of the planner's incarnation, so that only keeps two planners from competing.
It does need the controller to date each change: with the planner's version, a report from before the real condemnation confirms a volume.

A transition may now run twice, after an unknown outcome. The allocation of volumes was the only one without a precondition, and got one. A registration first reads a fresh map, since a stale planner would take a disk's newer position for another history.

## Statuses

| Option | Outcome |
|---|---|
| Heartbeats alone | Dropped on paper. A server behind a firewall would send them and accept no append |
| A long poll | Dropped on paper. The transport probes a peer that owes a reply, three times a second |
| Heartbeats carry the status, and only polls decide that a server is down | Built. An exit is noticed within 0.9 s at any size. That was 0.25 s in a small cluster, and 1.6 s with 400 servers |

A copy costs two calls, at its start and its end. The rate of plans was bounded by a pause for each server. Now routine changes wait for 500 ms, unless they replace a sixteenth of the open volumes, as any change in a small cluster does.

## Maps

Gateways and storage servers follow one owner. Metadata servers still read the backend, because their clients' observations are evidence for R32. A push says nothing about freshness, so the follower also calls twice a second, and takes over the age of the owner's read.

**What the polls had done without our knowing:**

- They told each process of a new backend layout. Without them, a cluster whose first three backend servers were replaced could stay down for good. The reply to a follower now has the layout's version.
- They coalesced maps. A rebalance of 1,000 simulated processes commits 60 a second, and each was pushed to 760 followers. After a burst of eight, pushes are now 200 ms apart.
- They spread the maps that only advance the time. Those are announced too now.

Pacing the first read by its own duration was wrong: a read that has waited for the backend to start made the next one a second late, and storage servers registered after the first commits.

## Results

| The controller's calls/s in the simulator, with 48 metadata servers, load and one repair | |
|---|---|
| 12 gateways, 12 storage servers, 60 volumes | 484 |
| 120 gateways, 120 storage servers, 6,000 volumes | 484 |

| One run each, on two cores of a busy machine | 25,000 volumes | 100,000 | 250,000 |
|---|---|---|---|
| Before: the sum of 150 reports alone | 0.09 s | 0.37 s | 0.9 s |
| 2,000 changes from each of 150 owners, and the plan of collection | 0.11 s | 0.12 s | 0.15 s |
| The storage part of a status | 1.1 ms | 1.1 ms | 2.4 ms |

The sum subtracts a report's old row and adds the new one. A maximum cannot be lowered that way, so a volume's lifetime became the mean over the owners, which hashing gives the same groups.
The planner's memory and each owner's count still grow with owners times volumes.

| Real processes with data in memory, 500 creates/s, and a load average of 65 to 175 on 24 cores | Repair | Longest outage after the kill |
|---|---|---|
| 150, of which 48 metadata servers; 3,000 volumes | 166 replicas in 7 s, with `repair_delay` at 5 s. The controller sent 910 frames/s, against 897 while idle | 0.95 s |
| 100; 20,000 volumes | 859 in 9 s | 3.3 s |
| 150; 20,000 volumes | **Failed:** 971 requests timed out, and the controller changed | |
| The same again, to measure its CPU | 571 in 6 s, on 4.5 cores in all | 1.2 s |

The failed run was slow from its first seconds, and its backend servers did not answer each other. Two searches for mutants ran beside it. We suspect starved cores, but its CPU shares were not recorded.

## A simulation of 1,000 processes in a minute

The first version took 366 s on a busy machine, nearly all of it in copies of the map.

| Change, each with those above it | Real time |
|---|---|
| All processes start from one shared map of 20,000 volumes, and pushes coalesce | 221 s |
| Shards are assigned 1 s after the start, which avoids 500 maps of rebalance. A delta copies each path of the volume tree once. The table of peers is no longer copied for each new one | 88 s |
| The start check uses the shared map too | 73 s, and 58 s on a core of its own |

The second row's last two changes had been 18 and 8 GB of 41 GB allocated, and also serve real processes.

A cold start assigned all shards to the members that joined within 250 ms, which were 6 of 150. Each admission now extends that delay by 31 ms for each member so far, up to two leases.
Waiting for the configured number of servers would delay every start at which one is down.

## Left open

- Each flush stores all usage rows of its shard, which is the likely cause of the 0.5 MB/s that an idle owner with 25 shards and 20,000 volumes sends.
- Each plan makes every metadata server read the backend.
- Near a quota, each owner may still report every 5 ms. That now reaches the planner.

## What the simulation found

With early seals, the loss of the controller and one standby took 3.1 to 3.3 s among 100 processes. The other standby saw two silent members, and waited for their leases. A later candidate, which watched only the controller, won after 1.1 s,
and then waited a whole lease for the standby. Letting the next two candidates watch all members once they suspect the controller only made a still later one win, after which it took 3.3 to 3.5 s. Now only the controller and its standbys act early: 2.0 to 2.3 s in six seeds.
