# Bug 8: the backend's scrub never read the server's own records

**Found by** an independent model, testing disk faults.

**How it showed.** One byte of the stored layout was damaged on two backend servers, scrub periods apart. Nothing reported it, and at the next restart both exited.

**Cause.** The scrub walked the replicated keys. The identity, layout, founder and membership records are not among them, and only a start read them.

**Fix.** All such records, also those of replica sets that are not in use, have a copy in memory. Each pass reads them from the device, and rewrites a damaged one.

**Test.** `TestScrubRewritesTheServersOwnRecords` damages every record of every server, both written and loaded ones.

**Cost.** A few small reads for each `scrub_period`.
