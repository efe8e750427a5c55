# Retries after a bucket is deleted and created again

## Problem

A DELETE, DeleteBucket, CreateBucket, a new create and then the DELETE's retry removed the new object. The outcome still existed, since request IDs are scoped by
the bucket's name. But a key's shard is a hash of the bucket's ID, so the retry looked in another shard.

## Options

| Option | Why not |
|---|---|
| Hash keys by the bucket's name | Stored data is placed by ID, so old buckets would need a second rule for ever, and their successors a third |
| Let a new bucket inherit its predecessor's hash seed | Whoever has only an index entry, such as the collector, could no longer compute its shard |
| Reuse the ID | The old bucket's unfinished uploads would return, and a collector with a stale map could delete the new bucket's objects |
| **Ask the old IDs first** | Chosen. It costs a round trip for each write with a client's ID, for two hours after a name is reused |

The controller already keeps the outcome of a DeleteBucket for as long as any outcome in that bucket lasts, so the old ID is stored there. A deleted bucket accepts no decision,
so its answer "no outcome" stays true, and no lock between the two shards is needed.

A gateway takes the list of old IDs when the request arrives, and not when it commits. Otherwise a slow upload could outlast the list. The gateway's own resends need the same
care, since a bucket can be replaced between two of them.

A request that is refused with `NoSuchBucket` has no shard, so it is recorded under a placeholder ID, which [bug 30](bugs/bug-30-answers-before-outcomes.md) added. That ID is then one of the old ones.
