# Bug 202: the manual's s5cmd mirror could mix two versions

**Found by** an independent model, testing the fix of [bug 35](bug-35-stale-mirrors.md).

**How it showed.** An object was replaced during its download. s5cmd exited with 0, and the file had 50 MiB of the old version and the rest of the new one.

**Cause.** s5cmd reads an object in ranges of 50 MiB without `If-Match`. Each answer was right.

**Fix.** The command sets the part size to that of the largest object, so one request reads one version.

**Test.** `TestMirrorsNeverMixTwoVersions` replaces the object during the download of each of the five tools. It failed for s5cmd with the earlier page.

**Cost.** s5cmd downloads each object in one stream.
