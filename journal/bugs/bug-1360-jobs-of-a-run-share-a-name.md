# Bug 1360: with the manual's roles, all jobs of a GitHub run were one job

**Found by** an independent model.

**How it showed.** Two matrix jobs and a rerun created one key with an `Idempotency-Key` derived from its name. All got 200, and the versions named one writer.

**Cause.** The manual and the help recommended `run_id`, which names a run of a workflow.

**Fix.** They recommend `check_run_id`, and a random `Idempotency-Key`. An existing role keeps its job claims (bug 1359), so it needs a successor with a new name.

**Test.** `TestGitHubActionsRecipe` requires that the manual's role names the job. The claims are modeled on GitHub's, and were not taken from that service.
