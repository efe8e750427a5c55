# Bug 46: requests got their 503 after 24 s, or after minutes

**Found by** two independent models, testing under load and testing the S3 API.

**How it showed.** With the backend paused, over a quarter of 200 PUTs took 17 to 24 s. With no writable volume, none of 64 uploads of 8 MiB had an answer after 75 s. In the simulator, small PUTs took 30 s in that outage.

**Cause.** Each stage had a timeout of its own. A write waited up to 12 s for a permit that a stalled write held, and then began its own 10 or 12 s. Large bodies did so one window at a time, and started further chunks after one had failed.

**Fix.** The wait for admission counts toward the 12 s of the owner's call. A write that has queued for over 2 s fails at once if another found no volume meanwhile, and none has succeeded since. A body starts no chunk after a failed one, and a failed chunk is no progress of its gate.
Authentication, which retried a read of the map for 15 s, starts no read that would outlast the 12 s.
The 200 PUTs now get their 503 after 12 s, and the 64 uploads after 10.6 s.

**Test.** `TestEveryWriteGetsItsAnswerWithinTheHoldTime` and `TestAuthenticationWaitsForTheMapNoLongerThanTheHoldTime`.

**Cost.** A write that has queued through a part of an outage has less time left than before, and may get its 503 before 12 s.
