# Bug 304: after a patch, `s3cmd sync` stored another object's bytes for a new file

**Found by** an independent model, testing the clients.

**How it showed.** s3cmd uploaded a template, and two patches gave it an opaque ETag. For a new file with the template's bytes, `s3cmd sync` copied the patched object, and exited with 0.

**Cause.** For an opaque ETag, s3cmd takes the MD5 from `x-amz-meta-s3cmd-attrs`, which a patch kept.

**Fix.** A patch writes the new body's MD5 there. Removing it lost: s3cmd compares only sizes if it has no digest, so it would skip the upload of an edited file.

**Tests.** `TestS3cmdSynchronizesBesideAPatchedObject`, which failed before, and `TestPatchUpdatesTheDigestOfS3cmd`. The script that showed the bug passes.

**Cost.** None: the owner has that MD5 already, and the header keeps its length. An object that an earlier release patched keeps its stale digest until its next write.
