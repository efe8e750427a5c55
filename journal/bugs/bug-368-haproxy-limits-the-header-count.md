# Bug 368: the manual's HAProxy refused objects with many metadata entries

**Found by** an independent model, testing clients.

**How it showed.** An object with 92 short metadata entries, which a gateway had stored, got 502 through HAProxy.

**Cause.** HAProxy accepts 101 headers by default, and a gateway 256.

**Fix.** The manual's configuration sets `tune.http.maxhdr 512`.

Python's `http.client`, and so boto3, also refuses a response with over 100 headers, from any server. Refusing such objects would break the clients that can read them.

**Test.** `TestHAProxyPassesAsManyHeadersAsAGateway` fails without that line.

**Cost.** None was measured.
