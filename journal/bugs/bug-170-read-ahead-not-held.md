# Bug 170: a download did not hold the segments that it had requested ahead

**Found by** a model, reading the fix of bug 67.

**How it showed.** In the simulator, one read ahead of a slow download of 3 MiB timed out, and its volume was collected. The download was cut off when it repeated that read. It was not run on real processes.

**Cause.** A download held only the volumes of the bytes that it had not requested yet, but a failed read is repeated only once the client has read that far.

**Fix.** It holds the volumes of all bytes after its first segment, which it has received by then.

**Test.** `TestDownloadHoldsTheSegmentsThatItHasRequestedAhead` in internal/storage.

**Cost.** Downloads of 1 to 6 MiB now hold their volumes too, with at most a few calls a second for each gateway and volume.
