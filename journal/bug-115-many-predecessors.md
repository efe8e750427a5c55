# Bug 115: writes to a name that was often deleted are slow (partly open)

**Found by** an independent model, following up a lead.

**How it showed.** After 500 deletions and creations of one bucket, writes with a request ID fell from about 1,250 to 240 per second, and a quarter got 503.

**Cause.** Such a write asks each recent predecessor of its bucket for an outcome (R15), and its permit counted as one request.

**Fix.** The permit counts each of those calls, so the sender uses only its own share of the owners. `TestQueriesOfPredecessorsCountTowardTheSendersShare` shows that.

**What remains.** The calls themselves, for two hours after each deletion. Nothing in a request ID says when it was first used, so any predecessor may hold its outcome, each in another shard.
One call for each owner would still make as many lookups, and was not built. Placing outcomes by the bucket's name would change the stored layout: see [the options](outcomes-of-deleted-buckets.md).
No answer is wrong. `TestWriteToARecreatedBucketMakesFewCalls` is expected to fail.
