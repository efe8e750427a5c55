# Bug 1424: `key update` ignores `--admin=false` beside `--expires`

**Found by** an independent model, on real processes.

**How it showed.** `tenure key update ID --admin=false --expires 1h` exits with 0, and the key still deletes objects under `create-only`. Without `--expires`, the command is refused.

**Cause.** `addPermissionFlags` tests the flag's value, and not whether it was passed, so it reports no change of the permissions.

**Fix.** `--admin=false` without a grant is refused.

**Test.** `TestKeyUpdateDoesNotIgnoreAFalseAdminFlag`.
