# Bug 193: `drain` denied that a dead metadata server exists

**Found by** an independent model, as a lead. A test on real processes reproduced it.

**How it showed.** For a metadata server that the status listed as unreachable, `tenure drain` and `--cancel` failed with "the cluster has no metadata or storage server with that name".

**Cause.** The controller looks a name up in the map, which lists a metadata server only while it runs.

**Fix.** The command has found the name in the configuration, and now tells the controller that it is a metadata server's. The drain is recorded, so the server stays empty if it returns.
Accepting every name was rejected: a storage server that the map lacks may be waiting with data of another history, and must not be called drained.

**Test.** `TestDrainOfADeadMetadataServer`. It failed before the fix.

**Cost.** One more field in a message to the controller.
