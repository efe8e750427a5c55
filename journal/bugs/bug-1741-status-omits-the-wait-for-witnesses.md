# Bug 1741: the status does not say that writes wait for witnesses

**Found by** an independent model, testing the fix of [bug 1310](bug-1310-unprotected-answers.md) on processes. No release has it.

**How it showed.** Four of six witnesses were dead, and every write got 503. The status said that requests had waited "for metadata servers or their backend", which were healthy.
It named the witnesses, and the drain that ends the wait, only once a takeover failed too.

**Cause.** An owner wrote the error of its round only to its log.

**Fix.** The owner reports that error while its answers wait, and the status shows it as `owner_errors`. The status could compute the quorum from the map instead, but it knows neither waivers nor stalled disks.

**Test.** `TestOwnerReportsWhyItsAnswersWait` failed before.
