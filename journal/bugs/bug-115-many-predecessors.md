# Bug 115: writes to a name that was often deleted are slow (partly open)

**Found by** an independent model, following up a lead.

**How it showed.** After 500 deletions and creations of one bucket, writes with a request ID fell from about 1,250 to 240 per second, and a quarter got 503.

**Cause.** Such a write asks each recent predecessor of its bucket for an outcome (R15), and its permit counted as one request.

**Fix.** The permit counts each of those queries, so the sender uses only its own share of the owners. They go to each owner in batches of up to 128, which it executes as it would separate
queries. A batch answers only that none of its buckets has the outcome. After any other answer, as for a true retry or during a handoff, the gateway asks each of them separately.

With 500 deletions and 200 clients on four cores, the case above went from 94 and 96 writes/s, with nine in ten refused, to 912 and 943 with none refused. Another bucket got 1,003, which may be the client's limit.

**Tests.** `TestWriteToARecreatedBucketMakesFewCalls`, which failed before; `TestRetryFindsItsOutcomeInAnyOfManyPredecessors`; and `TestQueriesOfPredecessorsCountTowardTheSendersShare`.

**What remains.** The owners still make one lookup in memory for each deletion of the last two hours, so thousands of them lower the write rate. No answer is wrong. `TestWriteToARecreatedBucketMakesFewLookups` is expected to fail.

| Option | Why not |
|---|---|
| One lookup for each shard | An expired version of a deleted bucket is its creator's outcome (R21), and is stored under that bucket's ID |
| Skip the queries if `amz-sdk-request` says `attempt=1` | A delayed first attempt can arrive after its retry was applied |
| Place outcomes by the bucket's name | It changes the stored layout: see [the options](../outcomes-of-deleted-buckets.md) |
| One lookup for each shard, and mark in the map the deleted buckets that had a cutoff | It changes the stored map, and saves little until the deletions exceed the 256 shards. Caches, and buckets that earlier releases deleted, would still need one each |

None of these was built. The remaining cost is speed alone, and is charged to the sender's share. Each option that removes it changes where outcomes are stored or which are consulted, so a mistake would apply a retry twice.

**Cost.** One more field in a request to an owner.
