# Bug 403: an emptied bucket refused writes while the controller was replaced

**Found by** an independent model, testing the core.

**How it showed.** The controller was paused, and the only object of a full bucket was deleted. In 2 of 8 rounds, `403 QuotaExceeded` came until 3.1 and 3.3 s later. The manual promises 2 s, and a refusal is recorded.

**Cause.** An owner refused writes by its last total, whatever its age.

**Fix.** The controller's server returns the age of the least recent report in a total. Once that exceeds 2 s, an owner makes the gateway resend a write that it would refuse, and requests a report. It accepts no write that it refused before on the same total.
The age is kept for each server, and partial reports renew it, since the age of a shard's full report exceeds 2 s in a rebalance and with many buckets. It counts from the reading of a report, which may have waited in a paused controller's socket.
On real processes, the last 403 then came after at most 1.0 s, in 8 rounds.

**Tests.** `TestRefusalsReflectSpaceThatWasFreedDuringAPause` and `TestWritesAboveTheQuotaWaitForRecentTotals`, which also covers patches, fail without the fix.
`TestSlowCountsAndHandoffsDeferRefusalsOnlyUntilTheNextReport` bounds the wait.

**Cost.** Four fields in the messages of protocol version 8. While a metadata server is silent, a correct refusal also waits for the takeover, on every owner.
These are the slowest 403s of a full bucket, on real processes and shared cores, with 4,096 shards and 500 other buckets, in one run each.

| Case | Before | After |
|---|---|---|
| No fault | 0.17 s | 0.25 s |
| One restart and its rebalance | 0.53 s | 0.83 s |
| A metadata server is killed every 0.9 s | 1.8 s | 5.1 s |

**A failed attempt.** A new process also deferred refusals for its first 8 s, since it starts with another server's estimate. Each restart then renewed the wait, and two requests of the last case got 503 after 12 s.

**Servers that start meanwhile.** A new process now takes the remaining wait of the server whose estimate it gets, so a restart renews nothing. That is one more field, in protocol version 9.
On real processes, one of four servers was paused while the controller restarted. A write that was sent over 2 s after the delete got 403 in 5 of 8 rounds before, and in none of 8 after. The slowest correct 403 took 2.6 s before, and 2.2 s after.

**The limit of 8 s is gone.** Until then, the last estimate decided after 8 s without a recent total, to keep P5. That recorded a wrong 403, which every retry got too.
An owner cannot know what a silent server has freed, so it can only wait or exceed the quota. It now waits for as long as its totals are old, and so does a new process. That replaces both timers above.

**Its cost.** While the planner or any owner is silent, a write above the last known total gets 503 after 12 s, where it got a 403 that was usually right.
That also applies to the kills every 0.9 s above, which were not run again. Writes within the last total, deletes and reads do not wait.

`TestRefusalsReflectSpaceThatWasFreedDuringALongOutage` and `TestStartingServerDefersRefusalsUntilItHasRecentTotals` fail without it. `TestWriteAboveOldTotalsGetsNoRecordedRefusal` shows that the retry of such a 503 succeeds.
