# Bug 1374: many buckets exceed an owner's memory (open)

**Found by** an independent model at c647f681, on processes.

Two metadata servers had 256 MiB each, and 1.6 million objects in 9,000 buckets. After one was killed, the other was OOM-killed every 11 to 23 s, in two of two runs. With all objects in one bucket it took 78 MiB.

**Cause.** `usageTracker` holds a `usage.Group` of about 130 bytes for each pair of shard and bucket, outside every budget. A group grows by 24 bytes for each volume and each time slot, so a larger limit only delays the kills.

**Fix, not tried.** Keep one set of volume rows for a shard's groups without a cutoff, and two counters for each such bucket. Charge the tables to a budget.

- The rows prove a demotion (R39), and a conversion finds its objects by them. So keep them apart at least by copy count, also across a change of `--copies`.
- The tables are stored, so this needs a cluster version.

**Test.** `TestUsageTablesOfManyBucketsFitAnOwnersMemory` is expected to fail. It scales the size of 200 pairs, 118 bytes each, to 256 shards and 9,000 buckets.
