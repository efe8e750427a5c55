# Bug 105: a copy that took over 60 s could never succeed behind a proxy (partly open)

**Found by** an independent model, testing the manual's HAProxy settings with the aws CLI.

**How it showed.** A copy of 300 MiB needed 87 s on slow storage links. Every attempt got 504 after 60 s, and its work was discarded.

**Cause.** The gateway sent nothing until the copy had committed, and abandons a copy whose connection is closed.

**Fix.** As on S3, the response begins with 200 after 15 s, continues with spaces, and ends with the result or the error. The retry of a large copy first asks for its outcome, so it reads nothing and gets the true status.

| Option | Verdict |
|---|---|
| Do that for every client | A script that checks only the status would take a failed condition for a success. So it needs `amz-sdk-invocation-id`, which the AWS SDKs send |
| Finish an abandoned copy, for the retry to find | The retry starts another copy meanwhile, and a long copy outlasts all attempts |

**Other clients.** An independent model found that pyarrow, which uses the SDK for C++, gives up after 3 s below one byte per second. A second task now reports progress, so that a copy which waits for storage
does so too, and the form depends on the client's `User-Agent`:

| Client | Form | Why |
|---|---|---|
| The SDK for C++ | 200 after 1 s, and eight spaces each second. A failure omits the last chunk | curl counts only bytes of the body. A truncated response fails in every version, whether or not it reads an error in a 200 |
| Version 1 of the SDK for Go (s5cmd) | As for the other SDKs | It sends no request ID, but reads the error. s5cmd failed at the sixth interim response |
| minio-go and curl | `100 Continue` every 45 s | The true status follows |

**What remains.** Any other client gets no byte until its copy ends. `TestLongCopyKeepsTheConnectionOfAnyClientBusy` is expected to fail.

| Attempt for every client | Result |
|---|---|
| `100 Continue` | s3cmd takes it for the final response, and sends no `User-Agent`. Copies that work today would fail |
| Sending the nine bytes `HTTP/1.1 ` one at a time | HAProxy 2.6 does not count part of a head as activity, and answered 504 |
| Status 200 for s3cmd, which reads an error in it | It cannot be recognized. Scripts without a `User-Agent` would get that form too, and could delete the source of a failed copy |
| A copy that shares its source's pieces, and so is never long | Not built. The ETag and a new checksum need every byte, unless the source has them already, and a condemned volume accepts no new pointer (R19) |

Nothing is left to try for a client that gives no sign of what it understands: each form of output misleads some client, and a wrong answer is worse than a timeout. A client can give that sign by sending `amz-sdk-invocation-id`.
On slow links, s3cmd with a timeout of 20 s failed a copy of 100 MiB. With that header it succeeded after 48 s, and reported a condition that failed after 56 s.

**Tests.** `TestLongCopyKeepsTheConnectionOfAnSDKBusy`, with the Go SDK, and the other tests of `progress_test.go`; `TestLargeCopyReportsProgressAndItsRetryReadsNothing`.
The first fails if no progress is reported, and the last without the query for the outcome.
`TestPyarrowWaitsForALongCopy` failed with "Operation too slow" before the fix. `TestClientsGetTheOutcomeOfALongCopy` gives mc, s5cmd and curl a success and a refusal in their forms.
On slow storage links, one request of mc copied 300 MiB in 77 s through the manual's HAProxy.

**Cost.** A response that begins with 200 has no `x-amz-expiration`, and closes its connection. The access log has the outcome's status, not the 200. Each copy of these clients starts one more task.
