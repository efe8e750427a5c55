# Bug 1354: `role update --claim` silently removed the other conditions

**Found by** an independent model, which followed the manual's advice to pin `repository_id`.

**How it showed.** The condition `event_name=push` was gone, and a job that a comment had started wrote the trusted cache. The command printed nothing.

**Cause.** A flag replaces all of its earlier values, which only `--help` said.

**Fix.** An update that omits a claim with a condition needs `--yes`, and names that condition. An empty `--claim` asks for the removal, and needs none.
Merging the conditions instead would have kept a condition that an existing script means to remove.

Every command that changes a role, key, rule, public prefix or limit now prints what it has removed and added. The others weaken nothing unasked: scopes and subjects that are omitted only narrow access.

**Cost.** A script that removes one of several conditions needs `--yes`. The command checks the map that it has read, so a condition that another operator adds in the same moment can still be replaced, which the output then omits.

**Test.** `TestChangesWeakenNoProtectionUnasked`.
