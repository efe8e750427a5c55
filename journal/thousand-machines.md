# The control plane on 1,000 machines

## The questions, written before the runs

1. **Do 1,000 processes on one machine, with the map of 30 billion objects, have no election in ten minutes of load?** At `dfb4f638` they did not even form, on 26 cores of which the hypervisor took a quarter.
   Is that the machine or a regression? The smallest setting that tells is one machine of 32 cores that runs nothing else.
2. **If they do: is the control plane stable on 1,000 machines?** Does a rate that rises toward 1,000,000 writes/s cause an election? Do P1 to P5 hold when the controller and seven owners are killed under it?
   Is the rate for each server core at least 382 writes/s, which is 0.8 of that of [260 servers](where-the-time-goes.md)?

One machine cannot answer the second: its 1,000 processes carry 400 writes/s, loopback has no queues, and [bug 60](bugs/bug-60-large-cluster-outages.md) showed only above 130,000 writes/s on separate machines.
It runs once. About 40 machines run the same scripts first, only to check them and to size the roles.

## 1,000 processes on one machine

The command was `VOLUMES=20000 IDLE=20s HOLD=600s RATE=400 GATEWAY_BATCH=50 scripts/many-processes 1000`, with data on tmpfs. The machine of 32 cores had 64 GiB, so its runs set `GOGC=100`.

| Run | Machine | Result |
|---|---|---|
| `dfb4f638` | 26 cores, a quarter of them stolen | Collapsed when the 250th gateway started |
| `ecdef013` | 32 cores, of which up to 17 were stolen | Collapsed at the 50th gateway, with 690,000 sockets |
| The same, with the fix of [bug 1060](bugs/bug-1060-start-check-overloads-a-large-cluster.md) | The same; 2.8 cores stolen on average, and up to 13 | Formed in 52 s. **No election and no moved shard in ten minutes of load** |

In the third run a storage server's 91 replicas were repaired in 7 s, with a longest request of 0.41 s. The controller sent 1,583 frames/s idle and 1,594 under load, with 0.1 cores; the planner 2,300, with 0.35.
Then the controller and ten owners were killed. One election followed after 0.35 s, and the longest request took **0.77 s**.

It was no regression: the start check is as old as the passing run at `39822e4b`, whose machine had more time. The second run had more steal than the third while the gateways started, so one pair of runs does not measure the fix alone. Its simulated test does.

- **The idle cluster takes 16 cores,** or 10 ms/s for each gateway and storage server, and 50 for each owner. So a host that takes half of 32 cores leaves nothing.
- **A collapse on shared cores sustains itself.** Once the map's three backend servers are late, 820 followers read from them, and through two random owners. Each timeout selects new peers, whose connections cost more than the calls. That was not changed.
- **The formation had three more elections.** One controller lost its lease while 100 metadata servers started. The other two followed the first gateways: a controller without a gateway publishes that deficit, and a standby that hears of one at the same moment campaigns before the next map withdraws it. No client exists yet, so that was left.

## The handover among 260 servers

That run's controller once resigned without a fault. Its logs were not kept, so this is from the code. Among 24 members the controller owns shards, and one that answers pings late for 5 s of 8 gives up both them and its role.
Those machines lose half of their time for 20 to 60 s now and then, so the rule did what it is for. From 48 members on, the controller owns no shards and is never marked as slow, so it cannot happen at 1,000 machines.
