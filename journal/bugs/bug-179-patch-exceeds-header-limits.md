# Bug 179: a patch could leave more user metadata than a request may store

**Found by** a model, reading the fix of [bug 35](bug-35-stale-mirrors.md). A run on real processes confirmed it.

**How it showed.** An object had 2 KiB of user metadata, with `x-amz-meta-mtime: 1700000000`. After a patch, a PUT with the object's own headers got `400 MetadataTooLarge`, as a migration's would.

**Cause.** A patch writes its time with nine decimals, and only the gateway checked the limits.

**Fix.** Owners use the same check. If the new time does not fit, the patch removes that header.

**Test.** `TestPatchKeepsTheHeadersWithinTheirLimits`, which failed before.

**Cost.** For such an object rclone uses `Last-Modified`, so a plain `sync` can miss a second patch within one second. The name of a repeated header now counts once toward the limits, as it is stored.
