# Bug 1109: a write waits over 10 s while busy metadata servers are killed repeatedly (open)

**Found by** a [history check](../history-check-backup-upgrade-and-bazel.md) on saturated cores, where one write waited 11.5 s, with 503 for overload.

**In the simulation,** a random one of three metadata servers is killed every 2 s, eight times, and starts a second later. These are single runs.

| CPU for each message | Writes/s | Kills | Longest write |
|---|---|---|---|
| None | 500 | Yes | 0.27 s |
| 2 ms | 500 | No | 0.57 s |
| 2 ms | 100 | Yes | 11.3 s. Six writes were refused for overload |
| 2 ms | 500 | Yes | Over 10 s, and then refused for overload |

With 500 writes/s and clients that repeat a failed attempt after 200 ms, writes kept failing for up to 14 s after the last restart.

**The cause was not traced.** A gateway's gate counts a request's wait only while other requests complete, and puts the newest first after a refusal. So an old request may stay queued through several takeovers.
Slow takeovers would explain it too, since the simulated CPU serves all messages in order, where a real server prefers those of its lease and its log.

**Test.** `TestRepeatedKillsOfBusyMetadataServersKeepP5` reports whether it shows.
