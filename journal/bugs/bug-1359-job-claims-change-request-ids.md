# Bug 1359: after a change of the job claims, a retry applied again

**Found by** an independent model.

**How it showed.** After `role update --job-claim`, a job refreshed its credentials and retried. Its create got 412 from its own object, and its put overwrote a later version.

**Cause.** A request ID includes the job's name, which the role's present job claims determine.

**Fix.** The controller refuses the change, and so does the command, for a controller of an earlier release. The same values are accepted.
Also looking up the former name is not enough: a delayed first attempt has only that name, and would apply after its retry.

**Cost.** Other job claims need a role with a new name.

**Tests.** `TestUpdateKeepsTheJobClaimsOfARole` and `TestChangesWeakenNoProtectionUnasked`.
