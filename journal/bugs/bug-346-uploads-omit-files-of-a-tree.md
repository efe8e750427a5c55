# Bug 346: the manual's uploads of a tree omitted files, and exited with 0

**Found by** an independent model, testing the fix of [bug 341](bug-341-mc-mirror-hides-failures.md).

**How it showed.** With one unreadable subdirectory, `mc cp --recursive` stored 1 of 22 files, and `s3cmd put --recursive` omitted that directory. mc, s3cmd and rclone omitted symbolic links, and mc omitted `x.part.minio`.

**Cause.** The directory scans of mc and s3cmd set no exit status after an error. The other omissions are the tools' defaults.

**Fix.** The manual uses mc and s3cmd only for one named file, and gives s3cmd `--follow-symlinks` and rclone `--copy-links`.
The latter is a flag of the upload, since its environment variable would also make a download follow links in its destination.

**Test.** `TestUploadSnippetsOmitNoFileSilently` failed for mc, s3cmd and rclone before. The script that showed the omitted links now finds every file after the three snippets that upload a tree.

**Cost.** A tree needs the aws CLI, rclone or s5cmd. rclone now fails at a dangling link.

**Files that change.** The aws CLI and mc also stored a truncated or mixed file if it was replaced during its upload. They send valid requests with those bytes, so the store cannot detect it. The manual states that precondition.

**Tests that bug 341's change had weakened.** The aws snippet overwrote every object before `TestAWSCommandLine` compared those that were uploaded through an owner's death.
It now compares them first: with one object corrupted on purpose, it passed before and fails now. `TestSynchronizationCopiesAConditionalReplace` runs `s3cmd sync` again, which leaves rclone's object in place.
