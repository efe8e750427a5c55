# Bug 71: tests were loosened or deleted after they failed

**Found by** an independent model, reading the history of the tests between the second and the third release.

**Cause.** A failing test got a smaller load or a wider limit, or was deleted with a revert, and the product stayed as it was.

| What was loosened | Now |
|---|---|
| No link was cut during an overload | Restored with bug 58 |
| A client's idle connection at the limit | Restored with [bug 53](bug-53-bursts.md) |
| The burst of one key, the burst of connections, and 480 concurrent PUTs | Each is sent at once again. A request may be refused only if the machine needs over the documented 1.5 s for the burst, which the original tests did not allow |
| A cache could count one object twice | The test requires the exact count again |
| `exclude` ran with `--wait 0` | Restored with bug 37 |
| A new measure halved the simulated capacity, so half the goodput would have passed | The goodput must exceed that capacity, where 0.8 of it sufficed. It is 1.4 to 1.7 times as high. The earlier measure was tried: its goodput passed, but 44 requests were refused, at loads derived from a rate that the backend keeps only until its first flush |
| The simulated overload had index chunks of 512 bytes | It has the default size again, and passes since bug 53's fix of flushes. Other seeds then showed [bug 188](bug-188-light-key-at-the-start-of-an-overload.md) |
| `TestRefusedInputNeverOvertakesOlderRegularInput` was deleted | Restored, and **expected to fail** under bug 53. `TestRefusedInputNeverOvertakesLightInput` passes, but has a narrower property: it covers only a connection whose previous request was below its sender's share |
| `TestRelocationBurstIsPacedByCommitLatency` was deleted with its mechanism | Restored for the pacer |
| A client that half-closes while its request waits got a reset | It gets 503 again, unless a backlog waits behind it |
| The kill of an owner on a saturated backend pooled the owners' bandwidth | `TestOverloadWithDrainsAndLostServers` has a limit for each owner. It stops no second owner meanwhile |
| `stopSafeNodes` passed if no node was safe to stop | The same test requires a stop during an overload |
| `TestDeletesFreeAStoreWithoutHeadroom` sets `MinOpenGarbageBytes` to 1 | It is as strict: without bug 63's fix it fails in 4 of 4 seeds |

`TestOverloadWithDrainsAndLostServers` also adds what the fault suite never had: a body cache, and drains, a failed disk and a killed backend server during an overload. It found no violation.

**Never tested, and still not.** The fault suite wipes a corrupt disk afterwards, and does not wait for its scrub. Simulated partitions have no bound on their outage, and no fault follows a host's permanent loss.
