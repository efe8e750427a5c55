# Bug 379: the wait of a switch advised `--accept-loss` on the wrong role

**Found by** an independent model, testing the fix of [bug 376](bug-376-imports-from-rolled-back-sources.md), which caused it.

**How it showed.** All processes crash during the switch of the map's slot, and three of five witnesses stay down. The sources logged "start a metadata server with --accept-loss", with which no write succeeded for 40 s. The status showed 6 of 6 backend servers ready.

**Cause.** The sources reused the message of a starting metadata server, which cannot read the map before that import. Their readiness ignored the wait.

**Fix.** After a read of the map from its own replica, and after a rollback, a source advises the flag on itself, its peers and one metadata server. It is not ready while a switch waits for that reason, so the status shows it.
On real processes the status now names the three sources, and writes succeeded 1.8 s after its advice was followed.

**Tests.** `TestSourceOfTheMapsSlotAdvisesItsOwnAcceptLossWithoutWitnesses` and `TestSourcesThatAcceptALossEndTheWaitOfAnImport`.

**Cost.** `/readyz` of such a source fails, although it serves its other slots.
