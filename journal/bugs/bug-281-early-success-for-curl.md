# Bug 281: curl could take a failed long copy for a success

**Found by** an independent model, testing the clients, as a lead. A test of the S3 server confirmed it.

**How it showed.** A long copy from curl with `amz-sdk-invocation-id` as its request ID got status 200 before its outcome was known.

**Cause.** The fix of [bug 105](bug-105-long-copy-times-out.md) took that header for the sign of an SDK, before it looked at the `User-Agent`.

**Fix.** A `User-Agent` that starts with `curl/` always gets interim responses and the true status. An SDK that only mentions curl keeps its form.

**Test.** `TestLongCopyOfCurlWithAnInvocationIDKeepsItsStatus`, which failed before.

**Cost.** None. Any other script that sends that header must still read the body, as the manual says.
