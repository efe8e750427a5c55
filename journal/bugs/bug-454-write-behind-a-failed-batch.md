# Bug 454: a small write got its 503 after 20 s

**Found by** a model that ran `TestEveryWriteGetsItsAnswerWithinTheHoldTime` with other seeds, of which 9 of 60 failed.

**How it showed.** With two of three storage servers dead, three PUTs were sent 1 ms apart. On real processes the first got 503 after 10 s, and the others after 20 s, against the documented 12 s.

**Cause.** A small batch waits for the one in flight until that ends or another write arrives. It then began a timeout of its own. The fix of [bug 46](bug-46-late-answers.md) had missed that queue.

**Fix.** When a batch ends, the writes behind it fail by the same rule: all have waited for over 2 s, and an append has timed out since. All three PUTs now get 503 after 10 s, and the 60 seeds pass.

**Test.** `TestWriteBehindAFailedBatchGetsItsAnswerWithinTheHoldTime`, which failed before.

**Cost.** One more reading of the clock for each small write.

**A second case.** An independent model found that a write which arrives 9 s later sends the waiting batch with a new timeout, so its first write was answered after 19 s. The deadline of [bug 455](bug-455-late-answers-in-a-backend-outage.md) ends that wait after 12 s.
`TestWriteThatALaterOneSendsGetsItsAnswerWithinTheHoldTime` shows it. It had counted the 9 s before the last write as that write's latency, and now times each write from its own start.
