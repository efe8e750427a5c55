# Bug 156: no scrub read `identity.json`

**Found by** an independent model, testing the operator's tools.

**How it showed.** One byte of the file was inverted on two backend servers. The status stayed healthy for two scrub periods, and both servers then refused to start.

**Cause.** The file was read only at the start, and lies outside the stores that the scrubs cover. Storage servers had the same gap.

**Fix.** Every node with a data directory reads the file from the device twice in `scrub_period`, and at least every 10 minutes, and rewrites it from memory if it differs. It writes nothing if the path no longer leads to the directory that it has locked.

**Test.** `TestScrubRewritesADamagedIdentity`.

**Cost.** One small read.
