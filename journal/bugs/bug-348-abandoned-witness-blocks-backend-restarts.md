# Bug 348: a storage disk that missed a restore blocks the restart of two backend servers

**Found by** an independent model, testing the fix of [bug 345](bug-345-restarted-witnesses-are-ignored.md), which caused it.

**How it shows.** A backup is restored while one storage host is down. Later two backend servers restart, and that storage server starts while they are down. Every request then fails, and the status reports a rollback of the backend. Nothing is lost.

**Cause.** The disk's record is ahead of the map, so running metadata servers refuse the new backend boots. Only a controller can refuse that disk, with a commit that needs those boots.

**Narrowed.** The refusal now names the storage server, and ends when that stops: a record that is ahead of the map in an unknown term is no longer cached. A start works the same way, and a new boot now needs the same quorum of witnesses ([bug 15](bug-15-snapshots-of-current-boots.md)).
On real processes, all 16 keys were read 10 s after that stop, against none before. The metadata servers need no restart.

**Why it is open.** An operator must still stop that server. A metadata server that was paused during an election sees the same record after a real rollback.

| Option | Verdict |
|---|---|
| Ignore records of an unknown term | That server would accept the rollback, as in bug 345 |
| Let most witnesses overrule the record | They may have been down during the writes, or be rolled back too |
| Let the third backend server decide | It may have been cut off during the writes |

**An attempt that failed.** A client skipped a saved observation if it had itself used other boots of at least the same generations, with at least that loss count. This bug's test then passed.
But the evidence is symmetric. In the simulator, a client that had run across a restore then accepted the abandoned backend disks, and found an acknowledged key of the restored history absent. Without the change it refuses them.

**Left to try.** The same rule, only for a storage server that the client's map lists as failed. That narrows the wrong answer, but does not exclude it.

**Workaround.** Stop the storage server that the status names.

**Test.** `TestWitnessThatMissedARestoreDoesNotBlockTwoBackendRestarts` in the simulator is expected to fail. It requires the name, and the recovery after the stop.

**Closed by [the explicit restore](../explicit-restore.md),** which supersedes the open cases and expected failures above. The storage server has the earlier cluster ID, so no node reads its record: `TestStorageServerThatMissedARestoreDoesNotBlockTwoBackendRestarts`.
After an undeclared revert its record is true evidence of a rollback, so the refusal is the right answer.
