# Bug 1562: an upload of the Go SDK fails if it is in progress when a job's credentials expire

**Found by** an independent model, testing the fix of bug 1361 on processes. That fix caused it, and no release has it.

aws-sdk-go-v2 took credentials of 4 s from `tenure credentials --format process`, and sent twelve uploads of 1 s each. The three that spanned an expiry failed. With c647f681 none did.

**Cause.** The SDK refreshes the credentials of a `credential_process` only once they have expired, and never retries `AccessDenied`.
Its own exchange of a token refreshes early, and did not show the bug.

**Fix.** The refusal keeps its status 403, and has the code `RequestTimeout`. The SDK retries that code, and signs the attempt with new credentials and the same request ID.
A client without new credentials gets the usual refusal of expired ones at its retry.

An earlier `Expiration` in the output of `tenure credentials` lost, since it covers only uploads that are shorter than the margin. A 503 lost, since it hides a definite refusal.

**Cost.** Such an upload is sent twice. Other SDKs were not run, and one that retries the code only with the status 400 still fails.

**Test.** `TestSDKRetriesARequestWhoseCredentialsExpireInProgress`.
