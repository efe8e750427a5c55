# Bug 67: a rolling restart cut off the download of a replaced version

**Found by** an independent model, testing collection and caches.

**How it showed.** A client read 80 MiB slowly, its key was replaced, and the storage servers restarted in turn. It got 11 to 28 MB.

**Cause.** Holds were only in memory. A server that started deleted the volume within 250 ms, before the next renewal.

**Fix.** A server that starts holds every stored volume for the 10 s that one renewal would.

**Test.** `TestDownloadOfARemovedVolumeOutlastsRestartsOfBothServers` in internal/storage.

**Cost.** A restart delays the freeing of space by up to 10 s.

**What remains.** A gateway that is paused for over 10 s still loses its holds. A storage server cannot tell it from a dead one, whose holds must end, so any limit can be exceeded. The client gets a short body and a closed connection, never wrong bytes. `TestDownloadOfARemovedVolumeOutlastsAPauseOfItsGateway` shows it, and is expected to fail.
