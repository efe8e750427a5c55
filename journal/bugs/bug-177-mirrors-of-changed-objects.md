# Bug 177: three mirror commands gave wrong files without a fault

**Found by** an independent model, testing the manual's commands while another client changed an object.

**How it showed.** Each command exited with 0. mc cut a manifest that had grown to its listed size, in 37 of 40 runs. The aws CLI with the CRT transfer client omitted it, in 28 of 40.
rclone mixed two versions of an object of over 256 MiB, unless the manual's shell function was defined. After a read timeout, the aws CLI's classic client left a shorter new version followed by the old one's tail, in 3 of 4 runs.

**Cause.** mc limits a body to the size in its listing. The aws CLI takes every 412 of its CRT client for the skip of `--no-overwrite`, and its classic client repeats a single GET without truncating the file. rclone reads ranges without `If-Match`.
The gateway's answers were right. The tests changed the object only after its GET, and ran rclone through the function.

**Fix.** rclone's command has `--multi-thread-streams 0`. The manual no longer offers mc or the aws CLI for objects that change, and says why. Selecting the classic client was tried first.

**Tests.** `TestMirrorsOfAnObjectThatChangesBeforeARead` failed for those three tools with the earlier page, and `TestMirrorsNeverResumeAfterATimeout` for the classic client.

**Cost.** Users of mc and of the aws CLI need another tool for such mirrors.
