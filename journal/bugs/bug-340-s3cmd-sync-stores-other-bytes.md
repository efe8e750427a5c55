# Bug 340: the manual's `s3cmd sync` stored another file's bytes

**Found by** an independent model, testing the clients.

**How it showed.** `latest.json` was renamed to `archive-1.json` and written anew. The next sync exited with 0, and stored the new content under both keys.

**Cause.** s3cmd plans copies within the store by the MD5s of its first listing, runs them after its uploads, and sends no condition.

**Fix.** The manual uploads with `s3cmd put --recursive`. `--no-check-md5` was no fix, since it skips an edit of equal size.
The new test showed that `aws s3 sync` and `s5cmd sync` skip such an edit too, if the file's time precedes the last upload. Their snippets now use `cp`.

**Test.** `TestUploadSnippetsStoreEveryFileOrFail` failed for those three tools before. With `put`, the script that showed the bug gets the right bytes, also beside a patch.

**Cost.** These snippets upload unchanged files again. rclone's is still incremental, and checks its result. The tools' own `sync` commands are unchanged.
