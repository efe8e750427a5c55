# Bug 1416: with the Bazel recipe, a pull request wrote the trusted cache

**Found by** an independent model.

**How it showed.** A push and then a pull request ran the recipe in one workspace. The second exchange would have been refused, but its build stored a result as the first job.

**Cause.** The server of Bazel 7 keeps a helper's answer until its expiry, across commands. Only the test passed `--batch`.

**Fix.** The recipe passes `--batch`, so no process outlives the job. A shutdown at the start would rely on the untrusted job, and a shorter expiry only narrows the time.

**Cost.** Each command starts a JVM, and analyzes the workspace again.

**Test.** `TestBazelWithACredentialHelperAndVerifiedContent` no longer adds that flag, and requires it of the recipe.
