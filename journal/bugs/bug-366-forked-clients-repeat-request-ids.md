# Bug 366: writes of forked pyarrow workers were acknowledged and not applied

**Found by** an independent model, testing clients.

**How it showed.** A Python program sent one request with pyarrow, and then forked workers. When a later worker repeated an earlier one's put, copy, delete or multipart upload, it got success, and the key kept what another client had written in between. That needed no fault.

**Cause.** The AWS SDK for C++ draws `amz-sdk-invocation-id` from a pseudorandom generator, whose state a fork copies. The gateway took the second write for a retry (R15).

**Fix.** That header is no request ID if the `User-Agent` names that SDK. `Idempotency-Key` still is.

| Option | Why not |
|---|---|
| Apply a request anew if `amz-sdk-request` says `attempt=1` | If that attempt fails, its retry still gets the other worker's outcome |
| Keep the ID for conditional writes | Two workers would both win a create |
| Add the client's address to the scope | Forked workers share it |
| Accept the header only from listed SDKs | Programs that send it themselves would lose P4 |

**Elsewhere.** boto3 and the SDK for Go read each ID from the operating system. By their source, the SDKs for Rust and Java also use pseudorandom generators. A JVM cannot fork, and the manual promises both their retries, so their IDs still count.

**Test.** `TestInvocationIDOfTheCppSDKIsNoRequestID` fails without the fix. With real pyarrow workers, all four writes were lost before, and none after.

**Cost.** After a lost reply, that SDK's retry is applied again, as on S3. It repeats a long copy that was refused, where it got the refusal at once.
