# Bug 1417: SIGHUP installed a truncated, expired or not yet valid certificate

**Found by** an independent model.

**How it showed.** The gateway logged a successful reload, and every verifying client then failed its handshake.

**Cause.** Package `tls` ignores an incomplete PEM block, parses only the leaf, and checks no date.

**Fix.** A reload refuses an incomplete block, a certificate that cannot be parsed, and a leaf outside its validity while the previous one is within its own. A file that ends exactly between two certificates cannot be told from a shorter chain.

**Test.** `TestReloadKeepsTheCertificateUnlessClientsCanUseTheNewOne`.
