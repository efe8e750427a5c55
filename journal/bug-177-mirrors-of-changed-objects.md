# Bug 177: three mirror commands gave wrong files without a fault

**Found by** an independent model, testing the manual's commands while another client changed an object.

**How it showed.** Each command exited with 0. mc cut a manifest that had grown to its listed size, in 37 of 40 runs. The aws CLI with the CRT transfer client omitted it, in 28 of 40.
rclone mixed two versions of an object of over 256 MiB, unless the manual's shell function was defined.

**Cause.** mc limits a body to the size in its listing. The aws CLI takes every 412 of its CRT client for the skip of `--no-overwrite`. rclone reads ranges without `If-Match`.
The gateway's answers were right. The tests changed the object only after its GET, and ran rclone through the function.

**Fix.** The aws CLI's command selects the classic client, and rclone's has `--multi-thread-streams 0`. The manual no longer offers mc for objects that change, and says why.

**Test.** `TestMirrorsOfAnObjectThatChangesBeforeARead`. It failed for those three tools with the earlier page.

**Cost.** Users of mc need another tool for such mirrors. The aws CLI's command changes its configuration file.
