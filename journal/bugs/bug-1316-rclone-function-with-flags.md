# Bug 1316: with any flag, the manual's rclone function deleted another writer's version

**Found by** an independent model.

**How it showed.** During `rclone copy --verbose` within the store, another client replaced the destination. rclone took that for a failed copy, and deleted it.

**Cause.** The function recognized such a copy only by a command line of exactly three arguments.

**Fix.** It counts the remote paths among all arguments. Beside two of them it refuses `--update` and `--backup-dir`, which its flags would override.

**Cost.** A copy within the store also copies unchanged objects when it has flags, and cannot have those two.

**Test.** `TestRcloneAppliesAWriteOnce`.
