# Bug 365: a client with a timeout of 300 ms gets no answer from a saturated owner (open)

**Found by** the simulation, in 2 of 3,000 new seeds. `d912af2` has the same results for both.

**How it shows.** Seeds 33701326 and 33702094 have one shard. For 12 s its owner handles only 500 messages each second, and another access key floods it for the first 3 s. Some keys get no definite response for 11.6 and 10.6 s, which breaks P5. No answer is wrong.
Seed 41000184 at `321bdaf`, whose clients have the same timeout, took 10.2 s with overloaded storage servers.

**Cause.** The clients of both seeds abandon each attempt after 300 ms. The flow control lets requests queue for 250 ms at a saturated owner, and a write needs several messages, so most answers come too late. The retries keep the owner saturated after the flood has ended.
The probes of the same runs, which wait 3 s for an attempt, were answered within 4.4 s.

**Attempts.** Each row has 40 runs: both seeds, with 20 timeouts from 270 to 327 ms.

| Change | Runs above 10.05 s | Longest |
|---|---|---|
| None | 12 | 11.7 s |
| The simulated gateway learns that a client has left, after 2 s as a real one does | 9 | 12.0 s |
| It learns that at once | 4 | 12.0 s |
| Resends to a shard that refuses requests are a round trip apart, and not 4 ms | 3 | 11.7 s |
| Requests queue for 50 ms, and not 250 ms | 6 | 12.1 s |
| None, with timeouts that are 700 ms longer | 0 | 4.4 s |

**Why it is open.** No change removed it, so none was kept. A server cannot know its client's timeout, and refusing sooner would refuse the bursts of [bug 53](bug-53-bursts.md).

**Test.** `TestFloodOfTheOwnersStarvesNoClientWithAShortTimeout` floods the owners for 13 s, with the production options. It showed the bug in eight of eight seeds, while clients with a timeout of 3 s got answers.
It replaces a test of the two seeds, which no longer showed it.

**What keeps the owner busy.** Later changes moved both seeds off the bug. With one shard, the timeout of 300 ms and only this fault, 4 of 150 drawn scenarios still broke P5, by up to 2 s.
In three of them, only 20 to 85 attempts arrived each second after the flood, so the retries are not what saturates the owner. A count of its messages from 2 s after the flood on showed:

| Scenario | The backend's replies | Gateways' single requests | Mean wait of a message |
|---|---|---|---|
| Two of them | About 50 and 60% of the owner's capacity | 9 and 11% | 260 and 110 ms |
| The third | 15% | 48% | 350 ms |

The scenarios draw index blocks of 128 or 1,024 bytes and frequent flushes, so the replies are presumably the flushes and merges of the flood's writes, for which the simulator charges as much as for a request.
The third case has five times as many requests as attempts. Their source was not traced.

**Six more failures.** At `dfb4f638`, 6 of 250 such scenarios broke P5, by up to 1.9 s. Their servers' messages were counted by method:

| Scenarios | What keeps the server busy after the flood | Mean wait of a message |
|---|---|---|
| Three with owners as the limit | 620 to 980 replies of backend servers each second, over all owners | 40 to 150 ms |
| One with owners as the limit | About 300 such replies, and 200 calls of gateways | 20 to 75 ms |
| Two with storage servers as the limit | Appends of up to one MiB, each of which occupies the simulated server for up to a second | 0.3 to 1 s |

A write needs several round trips, so even waits far below the flow control's target exceed 300 ms. No rule of admission removes them: only a priority for light senders in the queues of every role would, which was not built.

**On real processes,** the backend servers were limited to 2% of a core, and a client abandoned each attempt after 3 s. When an owner returned, a listing waited 8 to 12 s, and over 10 s in four of five runs. `dfb4f638` shows it too.

**Seed 10000671** fails at `acfb97cf` with 11.7 s. It has one shard, a timeout of 300 ms and one overload of the metadata servers; the outage ends 0.1 s after that fault. The probes, which wait 3 s, stayed within P5.
With 20 timeouts from 270 to 327 ms, 13 runs broke P5. With timeouts that are 700 ms longer none did, and the longest outage was 4.9 s.
It is no regression. At `dfb4f638` the seed draws no such fault, so both commits ran its scenario with `FaultNames` set to `overload`, `FocusRole` to `metadata`, and 60 timeouts from 270 to 329 ms:

| Commit | Runs that broke P5 | Longest |
|---|---|---|
| `dfb4f638` | 45 of 60 | 12.1 s |
| `acfb97cf` | 40 of 60 | 12.2 s |
