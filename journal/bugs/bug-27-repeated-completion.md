# Bug 27: a repeated CompleteMultipartUpload got 200, with nothing applied or checked

**Found by** an independent model, testing retries and conditions.

**How it showed.** A Complete with `If-None-Match: *` was repeated under new request IDs. It got 200 at once, with a wrong `x-amz-mp-object-size`, after another writer's PUT, and after a DELETE, when a GET returned 404.

**Cause.** An owner keeps a completion's result under the upload's ID, for clients that retry without a request ID. It returned that result to any request with the same parts, without looking at the key.

**Fix.** The result is repeated only while the completed version is current, and if the declared size and checksum hold. A request with another ID gets it only if neither the Complete nor the upload has a condition. Otherwise the answer is `NoSuchUpload`.
Refusing every other ID was rejected: a caller that repeats an unconditional Complete after a lost reply would upload the object again, and the 200 is true.

**Test.** `TestCompletionIsRepeatableOnlyWhileItsAnswerIsTrue`.

**Cost.** The stored completion gains the upload's conditions. A client without request IDs gets 404 if its retry follows another write of the key.
