# Bug 28: chunk framing or a short body was stored with 200

**Found by** three independent models, which tested the S3 API, reviewed the code and ran the manual's procedures.

**Symptom.** A PUT with `Transfer-Encoding: chunked`, `UNSIGNED-PAYLOAD` and `x-amz-decoded-content-length` got 200 although its body had another length. The object held 3 of 3,000
declared bytes, or the aws-chunked framing. Framing was also stored if only `Content-Encoding` named it, and a checksum in an HTTP trailer was ignored.

**Cause.** `openPayload` compared the decoded length with `Content-Length`, and skipped the comparison if there was none.

**Fix.** The decoded length becomes the payload's size, so the check that ends every body covers it, for objects, parts, patches and XML alike. A body with `Content-Encoding: aws-chunked`
and neither a streaming format nor a decoded length gets 400. An `x-amz-` field or Content-MD5 in an HTTP trailer gets 501.

**Tests.** `TestDecodedLengthIsVerifiedForEveryBodyAndFraming`, `TestUndeclaredChunkFramingIsNotStored` and `TestDigestInAnHTTPTrailerIsRefused` in `internal/gateway/s3`.

**Cost.** A client that labels a plain body as `aws-chunked`, for example by copying that header from another store, now gets 400.
