# Bug 1426: SIGHUP installs a chain whose intermediate certificate has expired

**Found by** an independent model, on real processes, after the fix of bug 1417.

**How it showed.** A renewed leaf is followed by an outdated copy of its issuer's certificate. The reload succeeds, and verifying clients fail their handshakes on both ports.

**Cause.** `checkReplacement` checks only the leaf's dates, which are also the only ones in the metric of the expiry.

**Fix.** A reload also checks the dates of the leaf's issuer. Later certificates are exempt, since clients ignore an expired cross-signature.

**Test.** `TestReloadRefusesAChainWithAnExpiredIssuer`.
