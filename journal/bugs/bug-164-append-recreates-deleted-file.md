# Bug 164: a write hid the deletion of a file that was not open

**Found by** an independent model, reading the fix of bug 124.

**How it showed.** In the simulator, an extent file was deleted after the file cache had closed it, and the next append was acknowledged. The earlier objects kept one copy under a healthy status, until the scrub or a read found each of them.

**Cause.** Every write created its file if that was absent. The new file was sparse, and its size covered the missing records.

**Fix.** A write creates a file only if the replica has no intact record in it. Otherwise it fails, seals the replica, and marks the whole extent as damaged.

**Test.** `TestWriteFindsTheRestOfADeletedFileThatWasNotOpen` in internal/storage, with a mutant. It was not run on real processes.

**Cost.** One binary search for each group of writes.
