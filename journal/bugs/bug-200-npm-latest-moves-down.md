# Bug 200: `publish_npm.py` moved `latest` to a lower version

**Found by** an independent model, testing the fix of [bug 33](bug-33-npm-snippets.md).

**How it showed.** While `latest` named 3.0.0-rc.1, the backport 1.9.1 became `latest`. The script also published 1.0.00, which npm takes for 1.0.0.

**Cause.** A prerelease counted as lower than every release, also when it was the current tag. The pattern of a version allowed leading zeros.

**Fix.** A release is compared with the numbers of the current tag, and follows a prerelease with equal numbers. A number with a leading zero is refused.

**Test.** `TestNpmLatestNeverMovesBelowAPrerelease`, and two cases of `TestFailedNpmPublishChangesNothing`. Both failed before the fix.

**Cost.** None.
