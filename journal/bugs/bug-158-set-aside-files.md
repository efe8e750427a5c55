# Bug 158: a server did not start on a directory whose files a restore had set aside

**Found by** an independent model, testing the operator's tools.

**How it showed.** The manual says to set aside the files of a server that was added after the backup, and to add it again. It then exited, because its directory held `data.before-restore` and no identity.

**Cause.** A directory counted as empty only if it had nothing but a few known names.

**Fix.** Names that contain `.before-restore` are disregarded too.

**Test.** `TestDirectoryWhoseFilesWereSetAsideIsEmpty`.

**Cost.** None.
