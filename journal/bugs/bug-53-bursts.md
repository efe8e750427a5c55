# Bug 53: bursts were refused before the documented 1.5 s (partly open)

**Partly fixed. Found by** two independent models, one testing under load and one reading which tests had been loosened.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A gate refused a burst after 0.6 s | Any growing backlog counted as an overload, and every burst grows at first | Growth counts only if the backlog has lasted for 1.5 s, or would take longer at the recent rate | `TestBurstBelowTheDocumentedWaitIsServed` |
| A gateway whose CPU was the limit refused a burst of requests or connections after 0.6 s | The shedder had no allowance for bursts | While one tenant sends, and none was shed in the last 10 s, input may wait for 1.5 s | The same, and `TestLoneTenantIsShedOnlyBeyondTheWaitOfABurst` |
| The same beside another tenant; and a flood's refused clients overtook a light key's input | Input was served in order of arrival, so a long backlog delayed everyone | A connection whose latest request was below its tenant's share goes first. A backlog below 1.5 s is not shed | `TestBurstOnTheCPUIsServedBesideAnotherTenant`, `TestRefusedInputNeverOvertakesLightInput` |
| Flushes on a very slow backend delayed a light key beyond 1 s, in the simulator | A batch of half a MiB blocked every commit behind it | Batches are sized by the measured bandwidth | `TestFlushBatchesShrinkOnlyForLowBandwidth`, and `TestOverloadOfEachRoleKeepsGoodputAndOwnership` with the default chunks |
| Connections that never sent a byte displaced a working client's | Eviction knew only idle connections | They go first, after 0.25 s. While they are a quarter of the limit, no other is closed | `TestConnectionsWithoutInputAreClosedBeforeAClientsIdleOne` |

[Bug 71](bug-71-loosened-tests.md) lists the restored tests.

Counting consecutive periods of growth did not work: noise restarted the count, and at 1.5 times the capacity the model's refusals took over a second.

On real processes, one run each at a machine load of about 200:

| Burst | Refused before | After |
|---|---|---|
| 480 PUTs, gateway at 8% of a core | 251, the first after 0.7 s | 0 |
| The same at 5% | 373, the first after 0.9 s | 161, the first after 1.7 s |
| 200 PUTs beside 1,700 new connections, at 30% of a core | 23 | 0 |
| The same at 20% | 23 | 0, and 18 in another run, in which requests waited 1.6 s |
| 2,000 writers of one key, backend at 2 Mbit/s | 624 to 789 | 742. Their wait is 2 s, so this is an overload, in which later requests are refused after 0.6 s |

With all fixes, one run each on two cores at a machine load of about 25, nothing was refused in these: the 480 PUTs at 5% of a core; the 200 PUTs beside new connections at 20%;
and the 2,000 writers with a backend of 3 or 4 Mbit/s, or with gateways at 8% and their owner killed. A light key beside a flood got all of its answers within 1 s.

## What remains

**A gateway that is offered more than it can refuse answers late.** At 8% of a core and three times its capacity, it answered or refused 32% within 2 s, and 582 of about 31,000 requests failed, with a p99 of 20 s.
In earlier runs it stayed alive, and recovered in 4 to 5 s. `TestProcessThatIsOfferedMoreThanItCanRefuseAnswersInTime` requires the recovery, and is expected to fail on the delay.

No complete fix exists. A 503 on a connection that stays open needs a read and a write, which cost a third of a request, mostly in the kernel. So at three times the capacity, the refusals alone need the whole CPU.
[Batches](../batched-requests.md#not-done) make requests cheaper, and not refusals. Giving them more time takes it from the goodput, and [giving them less](../flow-control.md#open-the-matrixs-misses) was tried and reverted.

[Their share now follows their wait](../flow-control.md#the-refusals-share-follows-their-wait), which raised the goodput by a third, and leaves the excess late.
[A later rule](../gateway-overload.md) keeps the goodput with fewer connections too, and lets that delay grow only with the square root of their number.

**A burst just above the documented wait is treated as an overload.** The 2,000 writers on a backend of 2 Mbit/s would wait for 2 s, and 683 of 4,000 PUTs were refused, the first after 0.7 s. Two changes were tried, and neither was kept:

| Attempt | Refused | Earliest refusal | Goodput of a lasting overload in the model |
|---|---|---|---|
| Do not predict a backlog's duration | 772 | 0.6 s | Above 0.95 of the capacity, as before |
| Always wait for 1.5 s | 996 | 1.6 s | 0.62 to 0.71 |

**A refused client's input can overtake an older request whose sender is not known yet,** such as a connection's first in an overload. `TestRefusedInputNeverOvertakesOlderRegularInput` is expected to fail.
The sender is known only after parsing, which is most of a refusal's cost. So the only order that prevents it serves all unknown input first, which is the change that was reverted for costing a third of the goodput.

Nothing is left to try for these three. The first is a bound on CPU time. In the second, a burst cannot be told from an overload before it ends, and both ways to wait longer refused more. The third has been tried.
A light key's refusal at the start of an overload had another cause, and is fixed as [bug 188](bug-188-light-key-at-the-start-of-an-overload.md).

## Cost

The first refusals of an overload can take 1.5 s. `scripts/bench-overload` on an idle machine, three runs each, so with every other change between these commits:

| | `7f9a478` | `077d22a` |
|---|---|---|
| Goodput at 3 C, in C: gateways as the limit | 0.51–0.61 | 0.53–0.58 |
| Owners | 0.92–1.16 | 0.75–0.87 |
| Storage | 1.28–1.38 | 1.28 |
| Backend | 0.97–1.06 | 1.02–1.11 |
| p99 after the overload of storage, ms | 44–103 | 381–586 |

No request failed, and the light key had at least 99.97% of its requests served. That p99 is worse, and its cause was not isolated.

**The owners' lower figure is mostly a higher C.** Each build is probed for its own C, and `077d22a` passes the probe at a higher rate, presumably since it serves bursts. In one simultaneous run with `LIMIT=4%`, C was 2,590 against 2,178.
The goodput was 0.90 against 1.17 C, but 2,330 against 2,550 operations/s. With `CAPACITY` fixed, on a shared machine, and 20 s of overload, the ratios of the goodputs were:

| | `077d22a` to `7f9a478` | `43cfe07` to the same without a commit's call to the witnesses |
|---|---|---|
| Alternating, default limit | 1.54, 1.23, 1.01 | 1.13, 0.70, 0.81 |
| Simultaneous, `LIMIT=3%`, on tmpfs | 1.09, 1.16, 0.88, 1.16 | 0.62, 0.51, 0.69, 0.77 |
| The same on a shared disk, with the servers' cores nearly saturated | 1.09, 0.75, 0.61 | Not run |

So no loss between the first two commits shows above the noise. That call, the fix of [bug 15](bug-15-snapshots-of-current-boots.md), came after `077d22a`, and costs about a quarter of the owners' goodput in an overload.

**A test that failed now and then.** `TestOverwritesOfOneKeyDuringHandoff` allows no refusal, and got 151 in one full run, beside five other packages. It passed 25 of 25 runs on idle cores. With four busy loops on each core it failed 2 of 6, and 3 of 6 on `7f9a478`.
`make test` now runs it, unchanged, after the other packages. `TestBurstOfOverwritesIsServedThroughAHandoff` still sends the same burst beside them, and permits refusals if it lasts over 1.5 s.
The time and role of those refusals were not recorded, so they may be the early ones that remain of this bug.
