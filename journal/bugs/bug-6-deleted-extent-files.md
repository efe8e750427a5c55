# Bug 6: writes into deleted files were acknowledged

**Found by** an independent model, testing storage servers under disk faults.

**How it showed.** Extent files were deleted under a running server. Later writes succeeded, and `fsck` and the scrub passed. After the loss of a second disk, 74 of 200 objects had no copy.

**Cause.** The server kept up to 4,096 descriptors, and never checked that their files still had names.

**Fix.** A write checks the file's link count before it is acknowledged. The probe compares every open file with its name each second, which also finds one that was renamed.
The replica is then sealed, and its records are copied from the open descriptor into a new file. Closing the descriptor at once was rejected, since it may hold the last copy.

**Test.** `TestDeletedExtentAcceptsNoWriteAndStaysReadable` in internal/storage; `TestFilesThatAreDeletedOnBothServersAreRewrittenFromTheirDescriptors` and `TestSecondCopyReturnsAfterEachFault` in internal/simulation.

**Cost.** One `fstat` for each group of writes, measured at 0.7 µs, and one `stat` for each open file each second, measured at 3.9 µs. A file that is renamed, and not deleted, takes writes for up to one more second.
