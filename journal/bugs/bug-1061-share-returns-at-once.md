# Bug 1061: an owner that gets its whole share at once refuses its keys for over 10 s

**Found by** `tenure verify` among [840 servers](../thousand-machines.md#840-servers-on-500-machines), at 1,020,000 writes/s and without an injected fault.

**How it showed.** One key had no answer for 11.9 s, and 1% of all requests got `503 SlowDown` for 14 s. Each of the four slowest periods of that stage, with requests of 5 to 12 s, began when a slow owner got its shards back. A restart of eight owners cost 6.7 s.

**Cause.** Eight shards move at a time, but a move takes only about 100 ms, so the owner had its 22 shards, and 10,000 requests/s, almost at once. It had been empty for over a minute, so the gateways' connections had closed.
It accepted 2,800 while it loaded the filters of 273 runs, its index reads took 2.2 s, and its machine had little time to spare for the backlog.

**Fix.** With each poll of the shards' rates, the controller records every member's weight. Until the next, 2 s later, the part of a member's deficit beyond one step counts as load (`clustermap.GrowthLimit`).
A step is 1,000 requests/s, or a tenth of a share if that is more. So under a light load nothing changes.

| Option | Outcome |
|---|---|
| A lower limit of concurrent moves | Not built. It would also slow drains, and the shards of the next slow owner would still all go to the emptiest member |
| A move ends only once its filters are loaded | Not built. It needs a new field, and does not spread the connections |
| Count the deficit as load | Chosen. Releases and assignments already share that one measure, and no shard ever lacks a receiver |

**Result.** The same cluster then ran 140 s at 1,020,000 to 1,140,000 writes/s, in which eight owners were restarted and ten slow ones returned. No request got a 503, and outside the kill the longest took 3.9 s. That is one run.

**Cost.** Under a high load, a restarted owner needs up to 20 s for its share. A new controller has no rates, and so no limit, for its first two polls. A hot shard that outweighs a step is not moved merely for balance.

**Tests.** `TestBusyClusterReturnsAShareInSteps` fails without the limit: the share returned in 40 ms. `TestNewMembersReachTheirShareInLimitedSteps` checks that the steps end in balance.
