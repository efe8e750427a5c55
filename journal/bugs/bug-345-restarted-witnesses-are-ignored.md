# Bug 345: a running metadata server ignores the records of restarted witnesses

**Found by** an independent model, testing the fix of bug 339.

**How it showed.** All three backend disks are copied, and one create is acknowledged. The backend servers restart at once on the copies, and the storage servers on their current disks, while the metadata servers keep running. In 6 of 8 runs on real processes, the key got 404, a second create succeeded, and further writes were acknowledged.

**Cause.** An exchange returns only what a witness has received since its start, and is adopted only from a boot that the map lists. Both rules keep an abandoned history from stopping a restored cluster. A restarted witness cannot register while the backend is down, so only its saved record has the write, and only a starting process read that.

**Fix.** After the exchange, `verifyBoot` reads the saved records of the witnesses, and refuses a new boot that lacks their observations (R32). It skips the same records as a start: those of another creation, or with a position that the map contradicts. The last record of each witness is cached, so a refusal outlasts that witness's process. The same script then acknowledged nothing in 12 of 12 runs, six on each backend model.

The records are not adopted. A host that was down during a restore may return with a record that no controller has refused yet, and adopting that would stop every metadata server until an operator accepts a loss. It now delays only new backend boots, until the controller refuses that disk or an exchange replaces the record. With two new boots that never happens, which is [bug 348](bug-348-abandoned-witness-blocks-backend-restarts.md).

**The same mistake elsewhere.** Once a restarted witness had registered, its first request replaced the saved record, even if that was a delta, or came from a server that had not seen the last write. The witness now merges the saved record if that is of the map's current term. Every restore starts a new term.

**Cost.** One more call to each witness for each metadata server and new backend boot. That boot's replies count later by its duration, at most 500 ms. Requests to verified boots are unchanged.

**Limits.** If the witnesses of a write do not answer within 500 ms, the client continues with what it has, unless most witnesses are silent: see bug 15. A witness that registers in a later term still replaces its record, and other metadata servers' observations return with their next exchange. That registration needs a controller that has verified the map's replica set, so the interval matters only for another set.

**The first version** (`11bcab7`) ended the read once most witnesses had answered. With two of three witnesses also on snapshots, and the third 100 ms late, an independent model got 404 for an acknowledged key in 6 of 35 runs on real processes.
The read now waits for every call, which `TestSavedObservationsIncludeThoseOfTheSlowestWitness` checks. So one silent witness delays each new boot by 500 ms. A cut link did so too, until the fix of [bug 349](bug-349-cut-witness-delays-a-new-boot.md).

**Tests.** `TestRestartedWitnessExposesSnapshotsToARunningClient`, with a mutant, and `TestFirstRequestAfterARestartKeepsOnlyARecordOfTheCurrentTerm` fail without the fix. `TestWitnessOfAnAbandonedHistoryDoesNotStopARunningClient` checks for false alarms.
