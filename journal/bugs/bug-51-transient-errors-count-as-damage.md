# Bug 51: a short lack of descriptors or threads counted as a damaged disk

**Found by** an independent model, reviewing the code.

**How it showed.** After 8 s at the limit of open files, all three backend servers reported a corrupt key for good, and none was safe to stop. At the limit of threads, a backend server exited with "the disk failed a write".

**Cause.** Any read error marked a value, and only a merge with a differing peer cleared the mark, so three equal marks stayed. `ECANCELED`, with which io_uring reports that it has no thread, was not a transient error.

**Fix.** A transient error marks nothing, and `ECANCELED` is one. Each second a server takes every marked value from a peer, or clears the mark if it can read the value again, from the cache and from the device.

The same review noticed that a storage server multiplied its block counts by `f_bsize`. It now uses their unit, `f_frsize`. No file system here has two different values, so that has no test.

**Tests.** `TestReadErrorsThatEndLeaveNoCorruptKey` and `TestOnlyTransientErrorsAreRetried`.

**Cost.** Two calls a second for each value that is corrupt on all replicas.
