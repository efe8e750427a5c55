# Bug 1373: storage and backend servers use up their file descriptors

**Found by** an independent model, on processes with a low `ulimit -n`.

**How it showed.** With a limit of 4,096, all storage servers stopped accepting connections after about 200,000 objects, and writes failed for over 40 s. With a limit of 112, backend servers reported a failed disk, and requests took up to 18 s.

**Cause.** A storage server kept 4,096 extents open, and each of a backend server's three logs 2,048 segments, whatever the limit. The storage server evicted only after a successful open, and the log only once a second. Any error of the log's maintenance counted against the disk.

**Fix.**

- Both servers keep at most half of the descriptors beyond 64 for data files, and down to an eighth in a large cluster. Below a limit of 96 they do not start.
- A log closes its oldest unused reader when it opens another.
- A storage server that lacks a descriptor closes its unused files, and opens the file again.
- A shortage in a log's maintenance is logged, and is no failure of the disk.

Closing files only after `EMFILE` lost, since `accept` fails first and cannot free anything. Refusing every limit below the fixed sizes would have stopped clusters that work today.

Both scripts now pass: the longest write took 44 ms with 250,000 objects, and 6 ms on the backend servers with a limit of 112.

**Cost.** Below a limit of about 8,300 for a storage server, or 12,400 for a backend server, files are reopened more often.

**Tests.** `TestFileCacheClosesUnusedFilesWhenDescriptorsRunOut`, `TestReadsKeepOnlyMaxOpenReadersOpen` and `TestShortageOfDescriptorsInMaintenanceIsNoFailureOfTheDisk` failed before it. `TestDataFilesLeaveDescriptorsToConnections` checks the share.
