# Bug 411: a restore unpacked onto the wrong disk if a data disk was not mounted

**Found by** an independent model, as a lead from testing the operator's tools.

**How it showed.** Step 4 of the restore exited with 0, and replaced a dangling symbolic link by a directory on the disk of `DATA_ROOT`. It also filled an unmounted mount point. The next mount would hide those files, so that server would miss the restore.

**Cause.** `tar --keep-directory-symlink` keeps only a link that resolves, and nothing checked the mounts.

**Fix.** Before it sets any file aside, the step checks that `DATA_ROOT` and each of its entries resolves, and that every mount point of `/etc/fstab` above, at or directly below them is mounted. The first version checked only those paths themselves, and an independent model showed that it missed a parent of `DATA_ROOT`, and a mount point that did not exist yet. A mount point that only a mount unit or ZFS defines still looks like a plain directory.

**Test.** `TestRestoreRefusesAnUnmountedDataDirectory` failed in both ways, and `TestRestoreChecksTheMountPointsAboveAndBelowTheDataRoot` with the first version. On a real cluster's directories the step now keeps the link, and restores every key once its target is back.

**Cost.** The step needs `findmnt` and `mountpoint` of util-linux.
