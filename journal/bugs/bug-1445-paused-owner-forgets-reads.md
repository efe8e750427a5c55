# Bug 1445: an owner that loses its shards in a pause withholds its recent reads (open)

**Found by** an independent model, as part of bug 1319: with six pauses of 4 s, 15 of 1,361 blobs that were hit once were gone within 10 s.

**Cause.** Marks are stored every 30 s or less often. A paused owner stores them only when it resumes, and meanwhile its successor lets the eviction pass their objects. The manual allows that only after a crash.

**Not built.** The others cannot tell a pause from a crash, so a complete fix stores each mark before the hit is answered, which is a synced write for each first read.

**An attempt that was undone.** With `0ef2f2f4`, eviction waited after a takeover until the sealed server had been a member again for 5 s, or for a minute. On processes, pauses of 8 to 14 s then lost no read object, and one of 17 s lost 39%.
But it also stopped eviction after every crash, and the fault suite's "kill during eviction" failed once, since no lookup met an evicted object. In 15 of 17 further runs nothing was evicted after the kill, against 5 of 19 without the change.
A second attempt must not wait for a process that is known to have exited. The map's handoffs do not record that yet.

**Test.** `TestPausedOwnerForgetsNoRead` is expected to fail, and did in four of four seeds.
