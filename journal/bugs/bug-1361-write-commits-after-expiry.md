# Bug 1361: an upload commits after its credentials have expired

**Found by** an independent model at c647f681, on processes.

A slow PUT began 8 s before its access key expired. It ended 31 s after the expiry, got 200, and replaced a version that an administrator had written meanwhile.
A gRPC call could likewise name its blob after the expiry.

**Cause.** Only the authentication checked the expiry, and that precedes the body.

**Fix.** The principal keeps the end of its credentials: that of the access key, of a rotated secret's overlap, or of the job's session.
Each decision of a permission checks it, which covers every key of a gRPC call and every body that is read before its operation. `commitWrite` checks it again after the body of a put or a part.
An expired write only queries its outcome (R15), and otherwise gets 403, or `UNAUTHENTICATED`. A download that has begun continues.

A check by the owner lost: it needs the expiry in every request and the owner's clock, and owners record their refusals. A job that refreshes its credentials retries with the same request ID, and must be decided anew.

**Cost.** An upload that outlasts its credentials must be sent again. One that passed the check may still wait for its owner, and commit after the expiry.
Credentials that expire cost a reading of the clock for each decision. In three alternating runs of `BenchmarkSmallRequests` on a busy machine, that was within the noise:
a PUT took 17.5 to 19.3 µs with an expiry and 17.4 to 22.1 µs without, and a GET 13.5 to 15.8 µs and 14.0 to 16.5 µs. Batches were not measured.

The simulation issued its sessions in 1970, and authenticated them at the zero time. The new check reads the simulated clock, so they are now issued beyond it, and still never expire.

**Tests.** `TestPutWhoseBodyEndsAfterTheExpiryOnlyQueriesItsOutcome` and `TestOperationsAreRefusedOnceAuthenticatedCredentialsHaveExpired`.
