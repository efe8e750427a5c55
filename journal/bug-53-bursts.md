# Bug 53: bursts were refused before the documented 1.5 s

**Partly fixed. Found by** two independent models, one testing under load and one reading which tests had been loosened.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A gate refused a burst after 0.6 s | Any growing backlog counted as an overload, and every burst grows at first | Growth counts only if the backlog has lasted for 1.5 s, or would take longer at the recent rate | `TestBurstBelowTheDocumentedWaitIsServed` |
| A gateway whose CPU was the limit refused a burst of requests or connections after 0.6 s | The shedder had no allowance for bursts | While one tenant sends, and none was shed in the last 10 s, input may wait for 1.5 s | The same, and `TestLoneTenantIsShedOnlyBeyondTheWaitOfABurst` |
| Connections that never sent a byte displaced a working client's | Eviction knew only idle connections | They go first, after 0.25 s. While they are a quarter of the limit, no other is closed | `TestConnectionsWithoutInputAreClosedBeforeAClientsIdleOne` |

The test of the idle connection at the limit has its original form again. Three others in `test/s3` were restored and then reverted, since they depend on the machine serving a burst within 1.5 s:
on four cores beside twelve busy loops, the overwrites of one key and the backlog of slow uploads each got `SlowDown` in 2 of 6 runs. `TestBurstsAreServedWithoutRetries` sends the strict bursts, and reports a refusal without failing.

Counting consecutive periods of growth did not work: noise restarted the count, and at 1.5 times the capacity the model's refusals took over a second.

On real processes, one run each at a machine load of about 200:

| Burst | Refused before | After |
|---|---|---|
| 480 PUTs, gateway at 8% of a core | 251, the first after 0.7 s | 0 |
| The same at 5% | 373, the first after 0.9 s | 161, the first after 1.7 s |
| 200 PUTs beside 1,700 new connections, at 30% of a core | 23 | 0 |
| The same at 20% | 23 | 0, and 18 in another run, in which requests waited 1.6 s |
| 2,000 writers of one key, backend at 2 Mbit/s | 624 to 789 | 742. Their wait is 2 s, so this is an overload, in which later requests are refused after 0.6 s |

## What remains

- **A burst that delays another tenant on a gateway's CPU** is still refused after 0.6 s. Input is served in order of arrival, and its tenant is unknown until it is parsed, so the other would wait as long.
  `TestBurstOnTheCPUIsServedBesideAnotherTenant` shows it.
- **A flood's refused clients can overtake a light key's input** (`TestRefusedInputNeverOvertakesOlderRegularInput`). The one known fix cost a third of the goodput [on separate machines](flow-control.md#open-the-matrixs-misses), and none was tried again.
- **A gateway that is offered more than it can refuse** answers late, since a refusal costs CPU. It stayed alive in the runs below, and recovered in 4 to 5 s.
- **Flushes on a very slow backend** delay a light key in the simulator, whose test still uses small chunks. No fix was tried.

## Cost

The first refusals of an overload can take 1.5 s. `scripts/bench-overload` ran for 12 to 15 s on four or eight cores of a machine with a load of 35 to 260. The spread between runs exceeds every difference.

| Bottleneck | Goodput of `overload-3` in C: before | After | Light key within 1 s beside `flood-creates`, %: before | After |
|---|---|---|---|---|
| Gateway | 0.52 | 0.59 | 99.97 | 99.8 |
| Metadata | 0.84, 0.66, 0.88 | 0.47, 0.96, 0.69 | 77, 98.9, 98.6 | 99.8, 100, 78 |
| Backend | 0.75, 0.69, 0.95 | 0.73, 0.64, 0.98 | 92, 99.99, 68 | 38, 62, 100 |
| Storage | 1.13 | 1.09 | 99.8 | 99.99 |
