# Bug 1355: `rule set` silently removed `create-only`

**Found by** an independent model, which ran the manual's recipes as written.

**How it showed.** The Bazel recipe for jobs cached nothing, and advised `tenure rule set cache/main/ bazel-cache`. That replaced the prefix's `create-only`, and an artifact was overwritten.

**Cause.** A prefix has one rule. The recipe omitted its rule, which only its test set.

**Fix.** Replacing a rule needs `--yes`, unless the new one forbids all that the old one does. The recipe has its own prefix and sets its rule. The manual's example of `create-only` is beside that prefix, because nesting them shows bug 1427.

**Cost.** A script that replaces a rule by a weaker one needs `--yes`.

**Tests.** `TestChangesWeakenNoProtectionUnasked` and `TestBazelWithACredentialHelperAndVerifiedContent`.
