# Bug 348: a storage disk that missed a restore blocks the restart of two backend servers (open)

**Found by** an independent model, testing the fix of [bug 345](bug-345-restarted-witnesses-are-ignored.md), which caused it.

**How it shows.** A backup is restored while one storage host is down. Later two backend servers restart, and that storage server starts while they are down. Every request then fails, and the status reports a rollback of the backend. Nothing is lost.

**Cause.** The disk's record is ahead of the map, so running metadata servers refuse the new backend boots. Only a controller can refuse that disk, with a commit that needs those boots. The cached record outlasts the storage server's process.

**Why it is open.** No fix was built. Ignoring records of a term that the running server does not know would end it. But a server that was paused during an election has the same view, and would then accept a real rollback.
Without the cache, a refusal would end when the witnesses stop. The fix of bug 345 stays, since that bug gave wrong answers.

**Left to try.** The status could name the storage server, and the cache could drop a record of an unknown term once its server has stopped. A start already works that way.

**Workaround.** Stop that storage server, and restart the metadata servers.

**Test.** `TestWitnessThatMissedARestoreDoesNotBlockTwoBackendRestarts` in the simulator, which is expected to fail.
