# Bug 302: a retried conditional completion got 404 after an upgrade from the first release

**Found by** an independent model, testing upgrades.

**How it showed.** `a7bf9d5` answered a conditional CompleteMultipartUpload with 200. After the upgrade, its retry got `404 NoSuchUpload` while that version was still current.

**Cause.** Format 1 recorded multipart requests under a shorter ID. The owner looked for it among the stored outcomes only, but the outcome of a current version is in that version alone. It then took the retry for a second winner.

**Fix.** One function, `findOutcome`, looks in both places for either ID.

**The same mistake elsewhere.** No test repeated multipart requests of the first release. A new fixture has 76 requests that it answered, and showed [bug 303](bug-303-spellings-of-the-first-release.md) and one more case:
if the grant was revoked too, all 18 retries of parts, completions and aborts got 403. The query that precedes a denied request's body has no fingerprint, so it never matched the shorter ID. Now any outcome under that ID lets the gateway read the body and ask again.

**Test.** `TestRetriesAcrossAnUpgradeGetTheirFirstOutcomes/format-1.tar.gz` failed for each case before its fix. The script that showed the bug now gets 200.

**Cost.** None for other requests.
