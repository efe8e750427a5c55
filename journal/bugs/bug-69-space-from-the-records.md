# Bug 69: four suspected leaks and miscounts

**Found by** an independent model, reading this journal and the tests. None had been shown on real processes.

| Suspicion | Result | Evidence |
|---|---|---|
| A shard that cannot open keeps every sealed log | True, and fixed. No log was retired while any shard needed one. The map now dates each seal, and retires a log that is later than every shard's source, since a checkpoint inherits only from earlier logs | `TestShardThatCannotOpenKeepsOnlyTheLogsUpToItsSource`, and a mutant of R7 |
| An old backend disk revives deleted values for ever | Not so. Each kind is listed again: live and retired logs, a shard's index every 10 minutes, marks, and maps at each snapshot | By reading, with `TestRestoredLogBatchesAreDeletedAgain` and `TestFailedWritesAndReturningKeysAreDeleted` |
| An owner's memory never levels off | Not reproduced | One owner ran `steady` for 20 minutes at a target of 3,000 operations/s on a cache of 64 MiB, with outcomes that last 3 minutes. Its resident size peaked at 198 MiB in the ninth minute, and between 191 and 209 MiB in each later one. It reached 236 MiB in the minute after the load, which was not traced. No run has lasted the default two hours |
| Evictions are counted twice | Not reproduced after the fix of [bug 65](bug-65-read-objects-evicted.md), which let a cutoff pass objects that were being refreshed | `TestReportsOfHitsAndEvictions` requires the exact count again, and passed 12 of 12 runs. An object that is overwritten, deleted or first read in the second before its eviction can still be counted wrongly |

**Cost.** 20 bytes in the map for each sealed log. Logs that an earlier release sealed count as the oldest.
