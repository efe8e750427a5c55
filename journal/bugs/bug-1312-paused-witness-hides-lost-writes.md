# Bug 1312: a witness that was only paused never reported lost writes

**Found by** an independent model, testing suspected losses on real processes.

**How it showed.** One witness had recorded five deletes, and was paused while two backend disks returned to snapshots. The objects were back, and the status had no problem. After a restart the same witness reported `writes_lost`.

**Cause.** A witness compared only the record that it had loaded at its start. What its process had recorded was superseded by the first exchange of the new history, whose sender had checked the new boots without it.

**Fix.** An observation that a later boot's replaces moves to `LossState.Uncompared`, which every saved record already carries. The comparison runs whenever that list is not empty.
Comparing at every exchange was rejected: a running replica loses no write, so only a change of boots needs it.

**Test.** `TestWitnessThatIsCutOffAcrossARollbackReportsTheLostWrites`, with a mutant. It also checks that a plain restart causes no report.

**Cost.** After a backend server's restart, each of the five witnesses reads every replica set once. Each storage server wakes once a second. The loss itself remains: only one of three witnesses had recorded those writes ([bug 1310](bug-1310-unprotected-answers.md)).
