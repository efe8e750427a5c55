# Bug 105: a copy that took over 60 s could never succeed behind a proxy

**Found by** an independent model, testing the manual's HAProxy settings with the aws CLI.

**How it showed.** A copy of 300 MiB needed 87 s on slow storage links. Every attempt got 504 after 60 s, and its work was discarded.

**Cause.** The gateway sent nothing until the copy had committed, and abandons a copy whose connection is closed.

**Fix.** As on S3, the response begins with 200 after 15 s, continues with spaces, and ends with the result or the error. The retry of a large copy first asks for its outcome, so it reads nothing and gets the true status.

| Option | Verdict |
|---|---|
| Do that for every client | A script that checks only the status would take a failed condition for a success. So it needs `amz-sdk-invocation-id`, which the AWS SDKs send |
| Finish an abandoned copy, for the retry to find | The retry starts another copy meanwhile, and a long copy outlasts all attempts |

**Test.** `TestLongCopyKeepsTheConnectionOfAnSDKBusy`, with the Go SDK, and `TestLargeCopyReportsProgressAndItsRetryReadsNothing`.

**Cost.** Such a response has no `x-amz-expiration`, and closes its connection. The access log has the outcome's status, not the 200. Other clients still need timeouts that cover the copy.
`TestLongCopyKeepsTheConnectionOfAnyClientBusy` shows that, and is expected to fail.
So is `TestLongCopyReportsProgressWithinThreeSeconds`: an independent model found that pyarrow gives up after 3 s. A byte every second would give most copies a 200 before their outcome, so that was not done.
