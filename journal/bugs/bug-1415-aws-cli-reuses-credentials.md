# Bug 1415: the GitLab recipe gave a job the credentials of an earlier one

**Found by** an independent model.

**How it showed.** Three jobs ran the recipe with one home directory. The third, whose token the role refuses, overwrote the trusted cache, and was recorded as the first.

**Cause.** The aws CLI stores web identity credentials in `~/.aws/cli/cache` by the role's ARN, and not by the token. The test ran the refused job first.

**Fix.** The recipe uses `tenure credentials`, which stores nothing. A session name for each job would stop the accident, but leave the credentials in a file.

**Cost.** The runner needs the `tenure` binary, and a job that outlasts its credentials must exchange again.

**Test.** `TestGitLabRecipe` now runs the refused job last.
