# Bug 282: `publish_npm.py` accepted a range as a tag, and stored no dates

**Found by** an independent model, testing the clients, as leads. Tests with npm confirmed them.

**How it showed.** A publication with the tag `1.x` succeeded, although npm resolves `demo@1.x` as a range. `npm install --before 2020-01-01` installed a version that had just been published.

**Cause.** `npm publish` refuses such tags, and a registry writes the member `time`. The script did neither.

**Fix.** It does both.

**Tests.** `TestNpmPublishRefusesATagThatIsAVersionRange` and `TestNpmInstallsNothingThatWasPublishedAfterItsCutoff`. Both failed before.

**Cost.** None. Versions that were published earlier have no date, so every cutoff admits them.
