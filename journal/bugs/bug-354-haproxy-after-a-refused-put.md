# Bug 354: behind the manual's HAProxy, a refused PUT broke boto3's next request

**Found by** an independent model, testing the clients.

**How it showed.** A PUT got 403 or 501 before its body. The next create then got a 400 that boto3 does not retry, after a refused body of 8 KiB, or waited for 60 s, after 1 MiB. Each showed in 27 of 27 runs. It needs a body that is not chunked.

**Cause.** The gateway closes such a connection, but that is only HAProxy's. boto3 omits the body, and reuses its own connection. Judging by the sizes, HAProxy then discards the next request as that body.

**Fix.** The manual's configuration closes the client's connection after any error to a request with `Expect`.

**Test.** `TestClientsBehindHAProxy` now sends such requests, and fails without the two lines.

**Cost.** boto3 also reconnects after a PUT that got 412.
