# Bug 415: the advice for a refused storage server had no effect

**Found by** an independent model, as a lead from testing the operator's tools.

**How it showed.** A storage server that was added after a restored backup was told to restart a metadata server with `--accept-loss`. On real processes it still waited after that, and joined only once the metadata server's configuration listed it.

**Cause.** The flag acts on the storage servers of that configuration, and a restore also restores the file.

**Fix.** The advice names the server that the file must list. Accepting a loss for any disk that the map had once refused was rejected: that cannot be undone, and the volumes of a server that is not asked would be deleted.
