# Bug 367: the manual's mirrors omitted objects beside unusual keys

**Found by** an independent model, testing the fixes of bugs 352 and 353.

**How it showed.** If the bucket also had the key `tree`, the rclone command downloaded nothing under `tree/`. The s3cmd command wrote the bytes of `tree/a` for a key that continued with a line feed, and omitted `tree/d//b`. Both exited with 0. The store's answers were right.

**Cause.** rclone takes a path without a trailing slash for an object if one exists. s3cmd treats keys as paths.

**Fix.** The rclone command has the slash. The s3cmd command is withdrawn. That rclone omits keys which are no paths was already in the manual.

**Test.** `TestMirrorsIncludeEveryObjectBesideUnusualKeys` failed for both of the earlier commands.

**Cost.** The manual has no mirror for s3cmd, and the mirror tests no longer run it.
