# Bug 204: three mirror commands mixed two versions after a broken connection

**Found by** an independent model, testing the fix of [bug 202](bug-202-s5cmd-mixes-versions.md).

**How it showed.** An object was replaced during its download, and the gateway was then killed behind HAProxy. rclone, s3cmd and s5cmd exited with 0, and their files had bytes of both versions.

**Cause.** rclone and s3cmd resume at their offset without `If-Match`. s5cmd starts again without truncating its file. Each answer was right.

**Fix.** The manual's commands turn those retries off, so they fail as the aws CLI and mc do.

**Test.** `TestMirrorsNeverResumeInAnotherVersion`. It failed for those three tools with the earlier page.

**Cost.** Those commands no longer retry a single request, so a 503 or a broken connection needs another run.
