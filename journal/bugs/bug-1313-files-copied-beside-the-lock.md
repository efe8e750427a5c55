# Bug 1313: files that were copied beside the original lock file were not synced

**Found by** an independent model, testing suspected losses on real processes. It was the stated limit of [bug 175](bug-175-restore-not-synced.md).

**How it showed.** In a stopped cluster, each server's `data` and `identity.json` were replaced by copies. The cluster started and acknowledged writes. After a power loss all backend servers exited, and every object got 503.

**Cause.** A start synced nothing if the lock file was unchanged.

**Fix.** Every start syncs the node's files and directories, 16 at a time. A directory with over 1,000 entries, or with a symbolic link or an unreadable entry, is synced with its file system.

| Option that lost | Why |
|---|---|
| Always sync the file system | On a shared one, each restart waits for all other writers |
| Always sync each file | A storage server has one file for each extent, so the duration of its start would have no bound |
| Sync the files that have changed since the last start | That still reads every inode, and includes all that the node has written itself |

**Tests.** `TestFilesThatWereCopiedBesideTheOriginalLockAreSynced` and `TestFilesBehindASymbolicLinkAreSynced`.

**Cost.** 32 to 40 ms at a start, for 990 clean files on a virtual disk in three runs. A larger directory waits for the unsynced writes of its whole file system.
