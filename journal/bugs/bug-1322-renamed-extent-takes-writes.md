# Bug 1322: writes are acknowledged into renamed extent files (open)

**Found by** an independent model at c647f681, on processes. It is the remainder of [bug 6](bug-6-deleted-extent-files.md).

The extent files of one storage server were moved out of its `data_dir`, 20 objects were created, and the server restarted within a second.
After the loss of a second disk all 20 were unreadable, in three of three runs. None was if the creates began after 3 s.

**Cause.** A write checks only the file's link count (`diskio.File.IsLinked`), which a rename keeps. Only the probe compares the file with its path, once a second.

**Fix, not tried.** Compare the path's inode with the descriptor's before the acknowledgement, which took 3.9 µs in bug 6.

- The write runs on an event loop, and the lookup of a path can wait for the disk.
- A `stat` that reads the file's times sends the next write through a worker thread of io_uring, as the comment of `IsLinked` explains.
- An unmounted disk must not count as unlinked (`TestFilesOfAnUnmountedDiskAreNotReportedAsAbsent`).

**Test.** `TestExtentThatWasMovedOutOfItsDirectoryAcceptsNoWrite` is expected to fail.
