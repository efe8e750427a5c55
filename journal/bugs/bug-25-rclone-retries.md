# Bug 25: rclone's retry overwrote a later version

**Found by** an independent model, testing clients behind a proxy that drops replies.

**How it showed.** After a lost reply, rclone repeated a PUT, replaced another client's acknowledged version, and exited with 0. The manual listed it as exactly-once.

**Cause.** rclone repeats an upload outside the SDK's call, so with a new `amz-sdk-invocation-id`. The manual's claim rested on the presence of that header.

**Fix.** The snippet's shell function sends a new `Idempotency-Key` with each run. An ID's scope includes the key and the operation, and one run writes a key once, so each logical write has its own.
Further flags stop the read after an upload, upon which rclone deletes a version that is not its own. Turning retries off was rejected, since every lost reply would then fail the run.

The manual now claims exactly-once retries only for clients that are tested with dropped replies, and says that the SDKs for JavaScript, Java and Rust are not.

**What remains.** Without these settings, and in long-running commands such as `mount`, rclone can still apply a write twice. The gateway can do no more. In a capture of rclone 1.73, a retry and the upload of a later run
each differed from the first attempt only in the invocation ID and the signature, and all three said `attempt=1; max=1`. Taking an equal upload for a retry would therefore acknowledge, and
discard, a file that a user restores after another client has replaced or deleted it. Nor does a gateway know that a reply was lost behind a proxy.

**Tests.** `TestRcloneAppliesAWriteOnce` drops the reply to a PUT, a Complete, a copy and a delete, and lets another client write before the retry. It fails without the function.
`TestAWSCommandLineAppliesAWriteOnce` and `TestCRTTransferClientAppliesAWriteOnce` do the same for those clients, which needed no change.

**Cost.** rclone downloads each file in one stream. A first version also made it copy between keys through the client, which caused [bug 199](bug-199-rclone-function-drops-headers.md).
