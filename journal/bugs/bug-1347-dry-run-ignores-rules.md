# Bug 1347: a restore's dry run ignored the target's rules (fixed)

**Found by** an independent model. `--overwrite --dry-run` printed "failed 0" for a key under `create-only`.

**Cause.** The dry run returned before the write, which is where an owner applies the rules and the quota.

**Fix.** It applies the rules of its own map, and counts the bytes against the quota. For a content-addressed key, it reads the body unless that was checked when it was written. Which keys exceed a quota depends on their order, so the real run may name others.

**Test.** `TestPrefixRestore` expects the same refusals from both runs.
