# Bug 1391: after a recovery, nothing is served while most witnesses are absent

**Found by** an independent model, on processes of c647f681.

Two of three hosts were lost, and `tenure recover --absent` named their servers. No metadata server started: each waited for those servers to confirm the backend disks. The only remedy was a waiver, whose statement is false in a recovery.

**Cause.** The recovered map kept the absent storage servers as witnesses.

**Fix.** That map gives them `clustermap.AbsentBootID`, and such a server is no witness until it registers. It has recorded nothing under the new cluster ID, so no evidence is ignored, and commits and checks use the same list. Declaring them lost was rejected, since their disks may return with the only copies. A waiver was rejected, since it ends with each backend process.

**Cost.** Until the absent servers return, fewer witnesses can notice another rollback. It needs cluster version 13, since all nodes must compute the same witnesses.

**Test.** `TestRecoveryWaitsForNoAbsentWitness` and `TestAbsentServerIsNoWitnessUntilItRegisters`. `spec/rollback.pml` has the rule, and counterexamples for commits and checks that use different lists.
