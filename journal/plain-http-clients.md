# Basic authentication and anonymous reads

## Problem

ccache, Gradle and pip cannot sign requests, so each gateway needed a proxy in front of it.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Which requests get 401 | Those without credentials and without any header of an S3 client, and only where Basic would be accepted | 401 for all: S3 clients expect 403, and a challenge over plain HTTP makes a client send its secret in the clear |
| What is the same machine | A loopback or equal address, without `X-Forwarded-For` or `Forwarded` | The address alone: a local HAProxy would make every client local |
| Wrong credentials under a public prefix | Refused | Falling back to anonymous hides a broken credential until the first write |
| Freshness of a public prefix | As for keys: a recent map may allow, and only a fresh map may refuse | A stale refusal would fail the first read after `tenure public set` |
| A secret that does not match | The gateway reads a fresh map and tries again | Otherwise the new secret of a rotation fails until the gateway's next poll |
| Browsers | No write with `Origin`; `Content-Security-Policy: sandbox` without a signature | Nothing: a browser resends Basic credentials, so a stored page or a foreign form could delete objects |

## Wrong guesses

- The CRT client failed every upload with `AWS_IO_SOCKET_CLOSED`, which looked like a defect of the gateway. It passes once the endpoint
  is given as `--endpoint-url` instead of `AWS_ENDPOINT_URL`, which evidently leaves its TLS on.
- The first migration guide said that rclone skips keys that end with a slash. The test showed that it copies one that has content.
- `expect: 100-continue` was missed because fasthttp, with normalization of names turned off, looks only for `Expect`. Requests are now
  normalized, and responses still are not, since botocore reports the names of user metadata as they were transmitted.

ccache's built-in backend has no HTTPS, so on other machines it needs a local tunnel. Accepting its secret in the clear was not an option.
