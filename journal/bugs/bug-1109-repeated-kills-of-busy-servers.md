# Bug 1109: a write waits over 10 s while busy metadata servers are killed repeatedly (open)

**Found by** a [history check](../history-check-backup-upgrade-and-bazel.md) on saturated cores, where one write waited 11.5 s, with 503 for overload. That run was not traced or repeated.

**In the simulation,** a random one of three metadata servers is killed every 2 s, eight times, and starts a second later. Each message costs 2 ms of its CPU, and clients offer 500 writes/s. A trace of each permit and attempt showed two causes.

**Handoffs in sequence.** With that CPU, an election, a seal and the opening of the shards take up to 1.9 s each, so the next kill comes first. In ten seeds with one kill, the longest write took 2.7 to 4.4 s.

| Time | The longest write of seed 0, before the fix |
|---|---|
| 11.2 s | It arrives, while its shard is moving after earlier kills |
| 13.8 s | It is sent again, to the owner that is killed at 14.05 s |
| 16.05 s | The seal ends, and the next owner is killed |
| 18.3 s | The second seal ends. The write queues at the third owner's gate, behind 380 others |
| 19.6 s | The shard serves |
| 23.2 s | The write times out in that queue. The gate has a limit of 25, and 15 requests in flight |

**The backlog's pace,** which is the last row and the defect. Resumed requests may have in flight 8, plus the other work, plus a 32nd of their number. So without other work they need about 32 round trips, or many more, whatever the gate's limit.
One handoff suffices: with round trips of 400 ms, a backlog of 1,000 took over 12 s.

**Fix.** Once the oldest has waited for 1.5 s of completions, resumed requests also take the room that new requests leave. These are single runs of the gate's model, which completes 4,000 requests/s.

| Gates | Round trip | Backlog | Other load | Its last answer, before and after | p99 of the other load |
|---|---|---|---|---|---|
| 1 | 400 ms | 1,000 | 0.5% | Timeout; 3.9 s | 822 ms; 822 ms |
| 1 | 100 ms | 12,000 | 0.5% | Timeout; 3.7 s | 647 ms; 647 ms |
| 40 | 400 ms | 12,000 | 0.5% | 11.0 s; 4.8 s | 495 ms; 717 ms |
| 40 | 5 ms | 12,000 | 0.5% | 3.0 s; 3.0 s | 162 ms; **659 ms** |

The last row is the cost. In 24 cases with 50 or 80% of other load, the last answer changed by at most 0.2 s. The refusals of new requests changed in three: from 425 to 663, 292 to 254, and 742 to 721.

**Tests.** `TestResumedBacklogWithLongRoundTripsUsesTheWindow` failed first. `TestRepeatedKillsOfBusyMetadataServersKeepP5` measured each write from its start, which no system can bound while its next owners are killed.
With the same load, faults, seed and limit, it now measures from the latest kill that started or interrupted the shard's handoff, and also requires successful writes of each shard.
Before the fix, three of ten seeds failed, with 10.5 to 11.3 s. After it none did, with at most 9.1 s, and no shard lacked a successful write for over 5.4 s.

**What remains.** Measured from its start, a write still waits up to 12 s through such a series. The limit for each handoff is less strict than that, so the test still reports the whole wait, and the bug stays open. The servers are also offered more than they can serve, so clients that repeat each refusal after 200 ms needed up to 36 s before the fix, while each shard served others.

**The limit for each handoff does not hold either.** Of seeds 0 to 29, it failed in eight at c647f681 and in six at e8582a3d, with 10.1 to 12.2 s. So any change of protocol code can make the default seed fail.
The whole wait exceeded 10 s in only 9 of the other 24 seeds, so the test cannot require that failure. It does require that no write is held for 13 s.

**A later trace,** at d1e79b17, where 9 of seeds 0 to 39 failed, found two causes.

1. **Resends saturate the server that must end the handoff.** A restarted server answers probes, and refuses each request for its former incarnation. Each request is sent twice at once, and then each shard is tested every 4 ms by each gateway.
   In seed 8 that took all of its CPU for 10 s, with a queue of 440 ms, and its shards had no owner for that time. The same traffic delays the opening of a shard.
2. **The backlog exceeds what its owner can serve in 10 s.** In one trace it had over 2,000 writes, at about 200 writes/s. A gate refuses such a backlog only beside a new request, and the test's load ends 2 s after the last kill.

Prototypes, none of them kept. The second column has the test's load, and the third one that lasts 8 s longer, which removes the second cause.

| Prototype | Failed, of 40 seeds | Of 48; longest wait for one handoff |
|---|---|---|
| None | 9 | 3; 12 s |
| A: a shard's next test waits for the duration of the last | 7 | |
| A, and B: the first resend takes its turn too | 11 | 0; 9.9 s |
| B, and D: the pause grows with the outage, up to 256 ms | 7 | |
| C: first attempts wait too while their shard fails | | 1; 10.2 s |
| B, C and D | 4 | 0; 7.6 s |
| E: a gate resumes the earliest deadline first | 7 | |
| A, B, C and E | 4 | |

B, C and D together are the next thing to try. They are unsafe as long as `StatusRetry` stands both for a shard that is not served and for one failing key, which would then hold the shard's other requests. So they need a new status.
E lowers the mean of the longest whole wait from 10.7 to 8.7 s, but in a long backlog it sends each write just before its deadline, and most then time out.
Refusing a backlog before 10 s would pass the test, and would turn writes that now succeed into errors.
