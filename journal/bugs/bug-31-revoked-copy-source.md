# Bug 31: a copy committed after the grant of its source was revoked

**Found by** an independent model, testing access control.

**How it showed.** A gateway was paused during a copy of 256 MiB. `key update` removed the source's read grant and returned. The gateway resumed, the copy got 200, and the key read the private bytes from it.

**Cause.** Only the lookup of the source carried its authorization. The commit carried that of the destination.

**Fix.** The write also names its source and that authorization, and the owner checks both against its map (R30). This covers UploadPartCopy, a source under a public prefix, and the second round of an identical put, which used to drop the write's details.

**Test.** `TestCopyIsRefusedIfItsSourceIsRevokedAfterTheRead`.

**Cost.** The source's name in each copy's message.
