# Bug 455: some writes got their 503 after up to 22 s

**Found by** the script of [bug 46](bug-46-late-answers.md), of which this is a remainder. Nothing was lost.

**How it showed.** The backend servers are paused just after a bucket's creation, and 200 PUTs of one byte are sent. In 5 of 20 runs on shared cores, some got their 503 after 13 to 22 s. On `15bf3d2` that happened in 2 of 20.

**Cause.** A build that logged each stage showed it in 4 of 15 runs. In the two traces that were read, the late writes had waited 7 to 12 s for admission, and then 1 to 8 s for the storage servers. That second wait had a timeout of its own, and was not subtracted from the 12 s of the owner's call. Why those appends were slow was not traced.

**Fix.** A small write has one budget of 12 s for admission, storage and the owner's call. At its deadline it stops waiting for its batch, which continues for the other writes. No owner has seen such a write's body, so a retry with its request ID decides it.

**Rejected.** Subtracting the wait for storage alone leaves 10 s of admission and 8 s of storage. A batch deadline from its oldest write would fail the younger ones. A timer that sends a waiting batch would fix only [bug 454](bug-454-write-behind-a-failed-batch.md).

**Test.** `TestWaitForStorageCountsTowardTheHoldTime` and `TestWriteSucceedsAfterTheDeadlineOfAnOlderOneInItsBatch`, which failed before.

**Cost.** A timer and two readings of the clock for each small write. A write whose waits add up to over 12 s gets 503, where it could succeed late before. That includes a pause of its gateway while it stores the body.

**Not covered.** Authentication, a copy's read of its source, a part's lookup of its upload, a comparison and the move out of a condemned volume keep timeouts of their own.

**Measured cost.** In three alternating runs of `42db2f3` and `41caebe`, the peak was 21,400 to 23,100 writes/s before, and 21,200 to 23,400 after. The median latency at 16,000 writes/s was 16 to 20 ms before, and 20 to 25 ms after.

**Independent test.** With the backend paused for 21 s and the storage servers for 7 s, the last answer came after 19.0 s before the fix, and after 12.1 and 12.3 s with it. A third run, with five clusters on four cores, took 14.2 s, and was not traced.
