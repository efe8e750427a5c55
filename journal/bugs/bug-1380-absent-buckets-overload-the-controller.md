# Bug 1380: one access key's writes to absent buckets overload the controller (open)

**Found by** an independent model at c647f681, on processes.

The cluster had 9,000 buckets and 27,000 recent changes. One access key wrote to many absent buckets with request IDs, on 2,000 connections.
Another key's longest write took 2.4 to 16.7 s in five runs, and in three of them healthy metadata servers lost their leases. The same flood to an existing bucket gave 0.13 s.

**Cause,** from reading. `refuseAbsentBucket` suspends the write's permit and calls the controller for each request, even if its own map shows that the limit of placeholders is reached.
The controller runs those calls without a bound, each scans all outcomes and buckets, and they share the CPU with that server's lease renewals.

**Fix, not tried.** Refuse in the gateway if its fresh map is at the limit, coalesce the calls for one name, and keep them under the access key's share. Bound and index them in the controller.

- Without a placeholder the answer must be 503, since an unrecorded 404 could differ from its retry's (R15).
- The renewal of an existing placeholder must pass at the limit.

**Test.** `TestWritesToAbsentBucketsMakeFewConcurrentCallsToTheController` is expected to fail. It covers the gateway's calls, and not their cost in the controller.
