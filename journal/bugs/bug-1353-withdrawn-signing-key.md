# Bug 1353: a withdrawn signing key obtained credentials for 24 hours

**Found by** an independent model, from the specifications of OpenID Connect.

**How it showed.** 310 s after the issuer had withdrawn its key, a token with that key still got credentials, if the issuer's set was empty or one earlier fetch had failed.

**Cause.** A set without a usable key counted as a failed fetch, which keeps the old keys. And after any failed fetch, however old, the old keys were returned without waiting for the next.

**Fix.** Every document with an array `keys` replaces the keys. A failure spares tokens the wait only for the refresh age of five minutes. A periodic fetch would avoid that wait, but would poll the issuers of unused and deleted roles.

**Cost.** While an issuer stalls, an exchange waits up to 5 s if the gateway has had none for five minutes.

**Tests.** `TestKeySetWithoutAUsableKeyWithdrawsAll` and `TestEarlierFailureDoesNotKeepAWithdrawnKey`. The test of a stalled issuer required no wait after an idle hour, which was this bug. It now requires none in a series of exchanges.
