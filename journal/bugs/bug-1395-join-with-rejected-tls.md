# Bug 1395: a joining node ran on although every address rejected its TLS settings

**Found by** an independent model.

**Cause.** Under TLS 1.3 the server's refusal of a certificate arrives at the client's first read, which counted as a broken connection. And a TLS server closed a plain connection without an answer.

**Fix.** An alert in the first exchange is a rejection. A TLS server answers a plain hello with one that is invalid, which every release reports as "only one of the two nodes uses TLS".

**Cost.** A node whose certificate is refused waits as long before it dials again as after any other rejection.

**Test.** `TestRejectionOfTLSSettingsIsFinal`.
