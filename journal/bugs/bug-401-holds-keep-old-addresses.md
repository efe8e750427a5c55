# Bug 401: a change of addresses cut off the download of a replaced version

**Found by** an independent model, testing the operator's tools.

**How it showed.** A client read 60 MiB slowly, its key was deleted, and collection removed its volume. Both storage servers then restarted in turn at new addresses. The body ended after 13 to 20 MB, in 5 of 5 runs.

**Cause.** A gateway updated the servers of a held volume only while the map listed that volume.

**Fix.** It now finds those servers by name at each renewal. One run on real processes then returned the whole body.

**Test.** `TestDownloadOfARemovedVolumeFollowsItsServersToNewAddresses` fails without the fix.

**Cost.** Two lookups in the map each second, for each held volume that it lacks.
