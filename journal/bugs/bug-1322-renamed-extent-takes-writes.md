# Bug 1322: writes are acknowledged into renamed extent files

**Found by** an independent model at c647f681, on processes. It is the remainder of [bug 6](bug-6-deleted-extent-files.md).

The extent files of one storage server were moved out of its `data_dir`, 20 objects were created, and the server restarted within a second.
After the loss of a second disk all 20 were unreadable, in three of three runs. None was if the creates began after 3 s.

**Cause.** A write checks only the file's link count, which a rename keeps. Only the probe compares the file with its path, once a second.

**Fix.** The one `statx` that followed each group of writes now names the path instead of the descriptor, and compares the inode (`diskio.File.IsAtPath`). The probe uses the same function.

- It runs on the event loop. An open file pins the cached entries of its path, so only the lookup after a rename can read the disk, and that write then seals the replica.
- It asks only for the inode. A `stat` that reads the file's times would send the next write through a worker thread of io_uring.
- A goroutine then tells a moved file from an unmounted disk, which must not count as unlinked.

`inotify` lost: it needs a watch on every directory of the path, and a system call before each acknowledgement all the same, since its events arrive asynchronously.

**Cost.** No further system call. That one takes 2.1 to 2.2 µs for a path of six components, against 0.7 to 0.9 µs, in three runs each on a busy machine. Its one allocation has the length of the path.

**Test.** `TestExtentThatWasMovedOutOfItsDirectoryAcceptsNoWrite`, and a write in `TestFilesOfAnUnmountedDiskAreNotReportedAsAbsent`.
