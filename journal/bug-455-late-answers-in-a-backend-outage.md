# Bug 455: some writes still get their 503 after up to 22 s (open)

**Found by** the script of [bug 46](bug-46-late-answers.md), of which this is a remainder. Nothing is lost.

**How it shows.** The backend servers are paused just after a bucket's creation, and 200 PUTs of one byte are sent. In 5 of 20 runs on shared cores, some got their 503 after 13 to 22 s. On `15bf3d2` that happened in 2 of 20.

**Cause.** Those runs were not traced. One cause shows in the simulator: the 12 s of the owner's call begin after the body is stored, and only the wait for admission is subtracted.

**Left to try.** No fix was built. The time that a small body waits for the storage servers could be subtracted too. Writes that now succeed after two such waits would then get 503.

**Test.** `TestWaitForStorageCountsTowardTheHoldTime` is expected to fail.
