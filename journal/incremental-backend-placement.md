# Backend slots move from where they are

## Problem

The targets were the assignment of a new backend with the same servers, permuted to keep some replicas. One more server changed nearly every replica set: the 91st moved 175 of 768 slot replicas, where 8 would do.
The plan also took every undrained server as a target, so a dead one stopped all moves (bug 452), and its slots kept two copies until an operator drained it.

## Design

The plan starts from the present sets. It repeats the move that most reduces the sum of the squares of the loads for each copied replica, so it ends.
A new set for each move would soon give 256 sets, each with its heartbeats and observations, and any two failures would then stop some slot. So at two sets for each server, a new set must replace an old one whole.

A greedy plan may differ after a part of it has been applied, so the layout stores it until the servers change. A layout without one is planned when it is read.

Each server of the layout has an availability. Its peers record it as down once it has been excluded for `repair_delay`, which implies a quorum, and its slots then move as in a drain.
A coordinator records a target as silent after 30 s, and it then only gains no slot. The server resets both once it has caught up. Neither is recorded if the others are on fewer than three hosts.

## Measurements

Slot replicas that the plan moves, with one host for each server. These are counts of the pure function, so they do not vary.

| Growth | Minimum | Before | After | Sets before | Sets after |
|---|---|---|---|---|---|
| 12 to 13 | 59 | 206 | 59 | 13 | 16 |
| 90 to 91 | 8 | 175 | 12 | 91 | 33 |
| 87 to 90 | 24 | 48 | 24 | 30 | 30 |
| 3 to 90, in threes | about 2,290 | 4,470 | 2,268 | 30 | 30 |
| 3 to 90, one at a time | about 2,455 | 15,031 | 3,393 | 30 | 140 |

In the last row the worst step fell from 27 to 2.9 times the new server's share. The fullest server has at most 1.11 times the mean, as before.

| Variant, 3 to 90 one at a time | Moved | Largest difference of loads in the first 32 slots |
|---|---|---|
| Total loads only, with slots chosen by prefixes of 8 | 2,994 | 11 |
| With exchanges of slots that even the first 8 to 64 | 3,508 | 3 |
| With slots chosen by every prefix (chosen) | 3,393 | 3 |

The first variant was the first guess. It fails a cluster with 32 shards or a few logs, which use only the first slots: with ten servers, one had 16 of those and another 6.
Three sets for each server instead of two moved about as much.

## Cost

Single additions leave more sets than before, so two failed servers more often share a slot, and they do not return to disjoint sets at a multiple of three.
A client remembers every set that it has seen: 612 instead of 204 after 87 single additions. A plan takes up to 31 ms instead of 3 ms with 90 servers, once for each change. Its callers are goroutines, so it stalls no event loop.
An outage of over `repair_delay` moves a server's slots twice.
