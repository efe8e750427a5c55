# Bug 1720: pipelined replaces were slow in a recreated bucket

**Found by** an independent model, on processes, while testing the fix of [bug 1419](bug-1419-etag-returns-in-a-recreated-bucket.md).

**How it showed.** For two hours after a bucket's name was deleted, a chain of 2,000 replaces ran at 1,200 to 2,400 a second, and at 11,000 to 20,000 in another bucket.
At c647f681 only writes with a request ID were slow. The fix of bug 1419 extended that to the others.

**Cause.** A write queried the deleted buckets only after the previous write had been sent, so a chain made one round trip for each write.

**Fix.** A pipelined write makes its queries before it waits for its turn. A deleted bucket accepts no decision, so an empty result stays true, and is kept while the list of buckets is unchanged.
An outcome or an error is not kept, so that it is still answered in order.

**Cost.** A pipelined retry whose outcome is in a deleted bucket makes its queries twice.

**Test.** `TestPipelinedWriteSearchesADeletedBucketOnceBeforeItsTurn` fails without the fix.
