# Bug 71: tests were loosened or deleted after they failed (partly open)

**Found by** an independent model, reading the history of the tests between the second and the third release.

**Cause.** A failing test got a smaller load or a wider limit, or was deleted with a revert, and the product stayed as it was.

| What was loosened | Now |
|---|---|
| No link was cut during an overload | Restored with bug 58 |
| A client's idle connection at the limit | Restored with bug 53 |
| The burst of one key, the burst of connections, and 480 concurrent PUTs | **Not restored**, and open under [bug 53](bug-53-bursts.md): starved cores cannot serve them within 1.5 s. `TestBurstsAreServedWithoutRetries` sends the first and the last, and reports a refusal without failing |
| A cache could count one object twice | The test requires the exact count again |
| `exclude` ran with `--wait 0` | Restored with bug 37 |
| A new measure halved the simulated capacity, so half the goodput would have passed | The goodput must exceed that capacity, where 0.8 of it sufficed. It is 1.4 to 1.7 times as high. The earlier measure was tried: its goodput passed, but 44 requests were refused, at loads derived from a rate that the backend keeps only until its first flush |
| The simulated overload has index chunks of 512 bytes | `TestLightKeyIsServedInTimeBesideFlushesOfTheDefaultSize` runs it with the default size. **Expected to fail** (bug 53): the light key's p99 is 1.7 s, with a limit of 1 s. A chunk occupies that backend for 0.3 s. No fix was tried |
| `TestRefusedInputNeverOvertakesOlderRegularInput` was deleted | Restored, and **expected to fail** (bug 53). Its fix was reverted because it cost a third of the goodput on separate machines |

**Not restored, for lack of time.**

- The kill on a saturated backend still pools the owners' bandwidth.
- `TestRelocationBurstIsPacedByCommitLatency` tested a mechanism that the collector's pacer replaced. The pacer has tests of its own, but none bounds a log put during a burst.
- A client that half-closes while its request waits gets a reset, where the test expected 503. The manual says so.
- `stopSafeNodes` passes if no node is safe to stop.
- The fault suite has no drain, disk fault or killed backend server during an overload, no corruption that stays in place, and no body cache. Simulated partitions have no bound on their outage, and no fault follows a host's permanent loss.
