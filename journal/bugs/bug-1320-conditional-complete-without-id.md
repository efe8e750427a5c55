# Bug 1320: a conditional Complete got 200 twice

**Found by** an independent model.

**How it showed.** A Complete with `If-None-Match: *` succeeded. The same request without a request ID got 200 too, where the manual promises 404.

**Cause.** The fix of bug 27 took every request without an ID for a retry.

**Fix.** A conditional completion is repeated only for its own request ID. Recording whether the first request had an ID would still give two clients without IDs two winners.

**Cost.** A client without request IDs, such as minio-go, gets 404 if it repeats a conditional Complete after a lost reply, as it gets 412 for such a put.

**Test.** `TestCompletionIsRepeatableOnlyWhileItsAnswerIsTrue`, whose case without an ID had required this bug, as did a step of `TestCompletionIsConditionalAndRepeatable` and of the decision script for uploads.
