# Bug 506: the limit of volumes stopped writes, and the status blamed free space

**How it showed.** With the limit lowered to 60, each PUT beyond it waited 12 s and failed. The status asked for storage servers with free space, beside "496 GiB free".

**Cause.** At the limit the controller stopped allocating, and told nobody. No limit had a metric. Relocation needs an open volume too, so only wholly dead volumes could end that state.

**Fix.** `controllerrpc.MeasureLimits` is the one list of the cluster's limits. The status, two metrics and two alerts derive from it, with a warning from 80% on.
At the limit of volumes the map says that storage is full, so writes get 507 at once and collection treats space as short. Relocation may use 10,000 more volumes.
The list also showed two limits that nothing enforced: the 32-bit IDs of volumes and buckets would have wrapped around. They now end at 4 billion.

**Cost.** A cluster with 1,000 buckets is no longer `healthy`. `tenure status --wait` ignores that problem, so rolling restarts still work.

**Tests.** `TestVolumeLimitRefusesClientsBeforeRelocation`, `TestIDsDoNotWrapAround`, `TestStatusNamesEachLimitBeforeAndWhenItIsReached` and, on real processes, `TestStatusAndMetricsNameTheLimitOfBuckets`.
