# Bug 509: one download got 1/400 of the bandwidth beside another access key's 400

**How it showed.** One key repeated 400 downloads of 8 MiB through one gateway, and another key one. They got 1,037 and 2 MiB/s.

**Causes.** The gate served the keys' *waiters* equally, but a download has at most one waiter, so its share of the turns did not matter.

1. The gate kept 250 ms of steps queued at the storage servers, which serve them in order. A key's bandwidth is then its part of the steps in flight. Even six steps for each 250 ms are only 24 MiB/s.
2. A download read ahead only while nobody waited, so it had one step in flight.
3. The busy key held the whole read-ahead budget, so that step had 256 KiB.

**Fix.** While several tenants have transfers, `stepWindow` limits the steps in flight to the rate times the unloaded latency, plus 4 MiB. The queue moves into the gate, where it is fair.
A tenant below its share of the recent steps may read ahead past the waiters. The read-ahead budget is divided like the others. One tenant alone is treated as before.

| MiB/s of the busy key and of the other | Before | After |
|---|---|---|
| Processes on a shared machine, 400 downloads and 1 (alone: 380 to 720) | 1,037 and 2 | 1,046 and 291 |
| Simulated disks, 60 downloads and 1 (alone: 85; capacity: 135 to 152) | 128 and 4 | 103 and 24 |
| The same behind a delay of 150 ms | 130 and 3 | 112 and 17 |

With four downloads the smaller key gets over 40%. One gets less than half, since its pipeline is empty during each lookup and drains at each object's end.

**What else was tried.**

- Reading ahead only up to an equal part of the steps *in flight* gave 28 against 33 MiB/s in the simulation: a client that pauses needs more than half while it runs.
- A queue of 2 MiB instead of 4 gave the single download 40 MiB/s, but the total fell to 113, since replicas are chosen at random and disks then idle. On processes it gained nothing.
- Measuring the unloaded latency every 2 s lost 37% of the total on the delayed path, and every 64 round trips 16%.
- A fixed limit was not built: 8 MiB in flight on that path are about 50 MiB/s.

**Tests.** `TestDownloadsAreSharedBetweenAccessKeys` in `internal/gateway` and in `test/s3`, `TestUploadsAreSharedBetweenAccessKeys`, and `TestCompetingDownloadsFillAPathWithALongDelay`.

## The single download

It still got 24%, and `TestOneDownloadGetsItsAccessKeysShare` requires 40%. A trace of the gate showed three causes. The figures are simulated MiB/s, of 60 downloads and of one.

| Change, each on top of the previous | Busy key | Other key | Capacity |
|---|---|---|---|
| None | 87 | 28 | about 140 |
| A read goes to the replica with fewer of this gateway's reads pending. With a random choice, one disk had a queue of 170 ms while two idled | 121 | 40 | 171 |
| The unloaded latency is the lowest of its samples. Their mean was 25 to 60 ms for a disk that takes 16, since they queue behind one another | 100 | 54 | 171 |
| The queue of 4 MiB shrinks while an access key starts less than 0.87 of an equal share | 56% | 43 to 44% in eight seeds | 168 to 171 |

The total is then 0.83 to 0.89 of the capacity, which is still above the total before. A fixed queue of 2 MiB gave 40 to 46% too, but also costs tenants that have their share.
Shrinking the queue on the path with a delay of 150 ms left 0.68 of the capacity and gained nothing, so the reduction now falls as the limit grows. That path keeps 0.84 to 0.87.

Only the largest steps count for the unloaded latency, or an object's short last step would understate it on a slow link. That first left the other key 20 to 34% in most seeds:
many short steps in flight raised the estimate, and the higher limit then prevented new samples. So a measurement now also limits the steps to four, and any large step may lower the estimate.

With the short queue, four downloads then got 62%: a tenant without waiters forgot its latest turn, and was served as soon as it had one again. It now waits a turn unless it is below its share, and gets 50%.
