# Bug 35: `sync` left a stale mirror

**Found by** an independent model, following the manual with real clients. The case of opaque ETags was known from [their design](etags.md).

**How it showed.** After a patch that kept the size, `rclone sync` exited with 0 and left the old content. `rclone sync --checksum` and `s3cmd sync` did the same after a replace with an opaque ETag.

**Cause.** The tools infer from the size and a time or an MD5 that an object is unchanged. A patch keeps `x-amz-meta-mtime`, and an opaque ETag is no MD5. The gateway's answers were right.

**Fix.** The manual's section "Mirrors" gives each of five tools a command that reads every object, and rclone's snippet checks with `--download`. The product is unchanged: programs may rely on a patch keeping
user metadata, and the opaque ETag keeps a stale `If-Match` false. `--use-server-modtime` was rejected, because two versions can share one `Last-Modified`.

**What remains.** A plain `sync` of these tools still misses such a change.

**Test.** `TestMirrorsSeeEveryChange` runs each command after a patch, a patch with an opaque ETag and a replace with one. It fails without `--ignore-times`.

**Cost.** A mirror of objects that can change downloads all of them in each run.
