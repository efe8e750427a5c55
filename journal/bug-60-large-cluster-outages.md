# Bug 60: the loss of the controller and several owners takes over 20 s in a large cluster (open)

**Found by** runs on 779 machines (`scale.md`, `large-clusters.md`), and repeated on one machine by an independent model, testing the core.

**How it shows.** 779 servers had elections without a fault, and outages of 14.5 and 21 s after the controller and seven owners died. On one machine it shows only on starved cores.

**Cause.** It was traced on 63 processes (40 gateways, 16 metadata servers) without TLS on one core, with 40 flooding clients. The controller and its four successors were killed. Nothing was run on 779 servers again.

- The idle cluster takes 62 to 85% of the core. Under the flood, keys already wait for 3.4 to 6.8 s without a fault.
- The election took 4.7 and 6.2 s in two runs. All eleven survivors campaigned, since a backend call outlasted their stagger. In the second, the first sealed shards reached their new owners 5.5 s later, and the last opened after 3.5 s more.
- Those steps wait for the three backend servers, which got 7% of the core together. The gateways got 55%.
- Gateways sent 1,600 to 2,100 pings/s, also to the dead members, and up to 1,700 probes/s, direct or relayed. Opening connections took 23% of a profile.

**Attempts.** Each has two runs of that setup.

| Change | Longest outage | Kept |
|---|---|---|
| None | 13.3 s, and over 15 s | |
| A gateway does not ping a member that refuses connections, and pauses its pings after a round in which every answer was slow | 7.9 and 8.7 s | Yes |
| Also, several refused peers are probed once a second instead of five times | 6.6 and 9.3 s | No: it showed no gain, and a restart would be noticed later |

All of these runs already paced the reads of the map by the duration of the previous read. Not tried: a stagger of the candidates that grows with the backend's latency.

**Tests.** `TestPingRateFallsOnlyWhileEveryAnswerIsSlow` and `TestMemberThatRefusesConnectionsIsNotPingedAgain` failed before the change.
`TestLossOfTheControllerAndItsStandbysOnOneCore` still reports the bug: listings failed for all of its 25 s in one run with the change, on four cores that it shared with its clients and two other such tests.

**Cost.** After a slow round, a gateway takes no sample of slow owners for up to 1 s.
