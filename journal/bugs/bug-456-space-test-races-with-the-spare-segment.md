# Bug 456: the test of the space limits failed now and then

**Found by** a run of the CI with the race detector. The test was wrong, and no deployment was affected.

**How it showed.** `TestSpaceIsLowLongBeforeAnyClassIsRefused` reported exactly the free space that a class requires, and `CheckSpace` found 8 MiB less.

**Cause.** The log class writes its spare segment in the background after a start. `CheckSpace` rightly subtracts what the logs have grown by since the last measurement, and the test sometimes ran between that write and the next measurement.

**Fix.** The test waits until the spare segment has been measured. Its limits and assertions are unchanged.

**Test.** 400 plain runs did not show it. With measurements 400 ms apart and a delay of 200 ms after the start, 5 of 5 runs failed with the CI's message before the change, and none of 5 after it.
