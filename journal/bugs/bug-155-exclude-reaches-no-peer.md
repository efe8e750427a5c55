# Bug 155: `tenure exclude` reported success although a peer had not received it

**Found by** two independent models, one testing the operator's tools, and one attacking the fix of bug 127.

**How it showed.** With six backend servers, the command returned 0 before either peer of the lost server had started, and half of the backend stayed without a quorum. With three, it returned 0 beside an emptied peer that still waited for its admission.

**Cause.** The command skipped every server that did not answer or had no layout. A server outside the replica set, or one that already covered the exclusion, answered with success.

**Fix.** The command fails unless every server that shares a slot with the named one has answered it. A server refuses it while the second survivor is missing.

**Tests.** `TestExcludeFailsUntilThePeersOfTheServerAnswer` and `TestOperatorCannotExcludeWhileTheSecondSurvivorIsMissing`.

**Cost.** None.
