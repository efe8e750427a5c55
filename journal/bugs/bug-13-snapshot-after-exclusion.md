# Bug 13: one old backend disk lost writes after an exclusion

**Found by** an independent model, testing disk faults. The manual admitted a variant with a paused, replaced process.

**How it showed.** Server 1 was excluded, and server 2's disk was copied. Server 3 died, server 1 returned, and the operator excluded server 3. After a create and a power loss, server 2 started on its copy
beside server 3. The key got 404, and a second create won.

**Cause.** Both disks said that server 1 was excluded and covered, so both skipped it. No disk that started knew of the later boots.

**Fix.** The two cannot know, so other machines must. Metadata servers leave their observations (bug 10) with up to five storage servers, and a starting one adopts them. Beside an excluded replica,
the first quorum of new boots returns only after most of those witnesses have saved it, or after 500 ms. A silent witness is not awaited, so `tenure exclude` and a restart after a lost host need none.
A witness records only while it is registered, and only from a member of its map, and a running metadata server believes only a witness that its own map lists. Otherwise a half-finished restore, or a process of another history, would leave a veto against the right disks.

**Tests.** `TestWitnessExposesSnapshotAfterExclusion` on real processes, `TestClientRefusesTwoServersUntilTheyHaveMergedTheThird` and `TestObservationsPassOnlyBetweenProcessesOfOneMap`.

**Cost.** Each metadata server makes up to five calls a second, and each witness replaces a small file once or twice a second. A metadata server's start takes up to 500 ms longer if a node is silent.
If no witness answers then, the rollback is still not detected: see bug 15.
