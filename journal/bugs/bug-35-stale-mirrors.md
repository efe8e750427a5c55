# Bug 35: `sync` left a stale mirror

**Found by** an independent model, following the manual with real clients. The case of opaque ETags was known from [their design](../etags.md).

**How it showed.** After a patch that kept the size, `rclone sync` exited with 0 and left the old content. `rclone sync --checksum` and `s3cmd sync` did the same after a replace with an opaque ETag.

**Cause.** The tools infer from the size and a time or an MD5 that an object is unchanged. A patch kept `x-amz-meta-mtime`, and an opaque ETag is no MD5.

**Fix.** A patch now gives its own time to an `x-amz-meta-mtime` that has rclone's form, and removes `x-amz-meta-md5chksum`, since both described the old bytes. So a plain `rclone sync` sees every patch.
Removing the time was rejected, because rclone then uses `Last-Modified`, which two versions can share. The manual's section "Mirrors" gives each of five tools a command that reads every object.

**What remains.** `rclone sync --checksum` and `s3cmd sync` still miss a change of equal size that has an opaque ETag. That ETag keeps a stale `If-Match` false, so it cannot be the MD5.
A tool that compares `Last-Modified` misses a second change within one second.

**Tests.** `TestStockRcloneSeesAPatch` failed before that change. `TestMirrorsSeeEveryChange` runs each command of the manual after a patch, a patch with an opaque ETag and a replace with one.

**Cost.** A patch no longer keeps those two headers as they were. The manual's commands download every object in each run.
