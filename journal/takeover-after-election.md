# The takeover after an election in a large cluster

## Problem

`TestControllerWithASlowNetworkKeepsItsRole` cuts the power of the controller among 300 processes, whose metadata servers handle 1,400 messages/s each. All shards must serve within 4 s.
At `7aa9b1d0` that took 4.1 s in its default seed, and the test failed in five of eight seeds. `684e2d1` was only 0.2 s below the limit.

## Stages

Seconds from the power loss, sampled every 10 ms, in seeds 0 to 7 (0 to 15 in the last row).

| Code | First map of the successor | From there to the seal's map | From there until all shards serve | Total |
|---|---|---|---|---|
| `684e2d1` | 1.94 to 2.29 | 1.16 to 1.70 | 0.01 to 0.29 | 3.58 to 3.87 |
| `7aa9b1d0` | 1.94 to 2.31 | 1.67 to 1.80 | 0.01 to 0.16, or 1.4 to 1.7 in three seeds | 3.78 to 5.55 |
| Periodic work waits for the seal, for at most 250 ms | 1.95 to 2.32 | 0.06 to 0.28 | 0.02, or 1.7 to 1.8 in two seeds | 2.19 to 4.18 |
| It also waits for the controller's own shards, for at most 1 s | 1.94 to 2.32 | 0.07 to 0.17 | 0.02, or 0.5 to 0.6 in four seeds | 2.05 to 3.01 |

Detection is the lease, and had not changed. The commit that added the last 0.2 s to the seal was not searched for, since that stage was 1.5 s too long before it.

## Cause

A seal and its map are about ten sequential backend calls. In its first 400 ms, a new term sent 60 announcements, 60 polls of shard loads and 218 polls of storage servers,
and received 174 reports from the members that had just learned of it. That is 685 ms of its queue, which then stayed about full for 1.5 s. Each call of the seal waited 170 ms in it.
A shard that was assigned to the controller itself paid the same price again while it was opened.

## Change

A term that starts with a failed member first seals it and opens its own share of the shards. Only then does it announce its first map and start its polls. It waits for at most half a lease,
so that a stalled seal does not stop the planning of volumes. A cluster of up to 48 servers has no such burst, and does not wait: there the failed machine often held a storage server too.

## Not chosen

- **Sealing before the first map** saves one commit, but doubles the length of an election, during which the next candidate deposes this one.
- **A shorter lease or an early seal** would shorten the first column, which is now 90% of the total. It needs evidence from several observers.
