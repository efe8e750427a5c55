# Bug 30: four kinds of retry got another answer than the first

**Found by** two independent models, testing retries and the S3 API. The journal already admitted the last case.

| Retry | It got | Cause | Fix |
|---|---|---|---|
| DeleteObjects, after DeleteBucket | 404 | The handler checked the bucket first | With an ID, only the entries decide that |
| A copy whose `if-modified-since` has passed meanwhile | A mismatch | A future date was dropped before the fingerprint | The fingerprint has the date as sent. An earlier outcome matches with or without it |
| Any write, after `key update` | 403 | The gateway refused it before any outcome was consulted | A denied write with an ID sends only a query, and stores no body. An object's body is read only if the ID has an outcome. Bucket operations look in a fresh map |
| A `NoSuchBucket`, after CreateBucket | 200 | The refusal had no shard | It is recorded under a placeholder |

A **placeholder** is a bucket ID that the controller gives to a name without a bucket. The map keeps it like the ID of a deleted bucket, so a later bucket consults it as a predecessor. It accepts refusals only until the name has a bucket.
An owner answers a query only with a map as new as the sender's, so no refusal is recorded there after an attempt has found none.

| Option | Verdict |
|---|---|
| Record under bucket ID 0, and have every new bucket consult it | Each write with an ID would take a second round trip for two hours after every CreateBucket |
| Record each refusal in the map | A client with a wrong bucket name would commit a map for each request |
| Record the 403 of a denied write | A key without any grant could then write to the log |

A query used to record a revocation under an empty fingerprint, so a large upload to a full store could get a mismatch instead of 403. It now records nothing.

**Test.** `test/retries` repeats every kind of write on real processes: after its bucket's deletion and creation, after two revocations, and across the upgrade. `refusal_test.go` in `internal/gateway` checks that nothing is stored, and the race at a placeholder.

**Cost.** With a request ID, a 403 needs the key's owner. A 404 for an absent bucket needs the owner, the whole body, and once in 5 minutes the controller. Either gets 503 if those are down. A bucket whose name got such a 404 has a predecessor for two hours.
The map holds at most 1,000 placeholders, and writes to further absent names get 503. A retry whose secret was deleted or rotated cannot authenticate, and gets 403. The refusal of a request that arrives without its permission is no outcome, so its retry succeeds after a grant.
