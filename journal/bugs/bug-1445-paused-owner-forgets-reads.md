# Bug 1445: an owner that loses its shards in a pause withholds its recent reads (open)

**Found by** an independent model, as part of bug 1319: with six pauses of 4 s, 15 of 1,361 blobs that were hit once were gone within 10 s.

**Cause.** Marks are stored every 30 s or less often. A paused owner stores them only when it resumes, and meanwhile its successor lets the eviction pass their objects. The manual allows that only after a crash.

**Not built.** The others cannot tell a pause from a crash, so a complete fix stores each mark before the hit is answered, which is a synced write for each first read.
A smaller step is to hold the eviction for some seconds after a seal, and to list the marks again before it continues.

**Test.** `TestPausedOwnerForgetsNoRead` is expected to fail, and did in four of four seeds.
