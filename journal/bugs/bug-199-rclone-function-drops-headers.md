# Bug 199: the manual's rclone function dropped headers within the store

**Found by** an independent model, testing the manual with real clients. The fix of [bug 25](bug-25-rclone-retries.md) caused it.

**How it showed.** `rclone copy`, `sync` and `move` between two prefixes exited with 0, and the copies lacked `Content-Encoding`, `Cache-Control` and the user metadata. `move` had deleted the originals. `--backup-dir` was refused.

**Cause.** The function had `--disable Copy`, because rclone reads a copy's size and MD5 afterwards, and deletes another client's later version as corrupt. So rclone downloaded and uploaded each object, with only its type.

**Fix.** rclone copies on the server again. For a command with two remote paths and no flag, the function turns that comparison off. It adds `--ignore-times` too, since `move` would otherwise delete a source whose destination merely has the same time.
`--metadata` was rejected: it adds metadata of its own, which breaks identical PUTs under `create-only`.

**Test.** `TestRcloneKeepsHeadersWithinTheStore` failed with the earlier function. `TestRcloneAppliesAWriteOnce` still covers a copy whose reply is lost.

**Cost.** Such a command copies unchanged objects too. One with flags of its own is left as it is, since those three would override `--update` and `--backup-dir`, so rclone's check can still delete a racing writer's version there. The manual now also excludes `--s3-directory-markers`, with which one run writes a key twice.
