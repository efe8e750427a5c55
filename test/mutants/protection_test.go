package mutants

func init() {
	const (
		pauseTest    = "TestServerThatPausesBeforeItsWitnessesAnswerAcknowledgesNoLostCommit"
		rollbackTest = "TestRollbackAtAnyMomentIsRefusedOrLosesNoProtectedDecision"
		survivalTest = "TestDeleteJustBeforeARollbackAndAPowerLossOutlastsAFaultOfOneWitness"
		journalTest  = "TestAcknowledgedCopiesOutlastPowerLossesAndDiskErrorsUntilTheyAreObserved"
		quorumTest   = "TestSealAwaitsTheWitnessesThatMayHoldTheOnlyCopies"
		protection   = "metadata/commitlog/protection.go"
		rounds       = "metadata/commitlog/rounds.go"
		copies       = "metadata/commitlog/copies.go"
		fetch        = "cluster/logwitness/fetch.go"
		journal      = "cluster/logwitness/journal.go"
		server       = "cluster/logwitness/server.go"
	)
	registerMutants(
		newMutant(4, "no fence get follows the protection", protection, "append(l.unchecked, first.waiters...)",
			"func(all []Waiter) []Waiter { l.runtime.Go(func() { notifyWaiters(all, nil) }); return l.unchecked }(slices.Clone(first.waiters))").
			setTest(simulationPackage, pauseTest),
		newMutant(35, "no read follows the round of a change", "controller/term.go",
			"_, _, err := mapstore.ReadHighestBallot(t.dependencies.Backend); err != nil", "err := error(nil); err != nil").
			setTest(simulationPackage, "TestChangeIsNotAcknowledgedAfterARollbackOfItsProposalOrPublication"),
		newMutant(35, "a change succeeds after a failed round", "cluster/witness/commit.go", "if rollback.SpansHosts(result.silent) {", "if false {").
			setTest(simulationPackage, "TestAdministrativeChangeFailsWhileItsSilentWitnessesSpanTwoHosts"),
		newMutant(59, "a map is published before its round", "cluster/mapstore/writer.go", "ended.Wait(sched.Forever)", "ended.Wait(0)").
			setTest(simulationPackage, "TestGatewayAdoptsNoMapThatARollbackHasLost"),
		newMutant(35, "a server that is sealed after a rollback keeps waiting", "cluster/witness/publisher.go", "current != nil && isDeclined", "current != nil && false").
			setTest(simulationPackage, "TestOwnerThatIsPausedAcrossARepairedRollbackJoinsAgain"),
		newMutant(32, "a new boot is used although another replica set is rolled back", "backend/client/survey.go",
			"s.sets[index] != set", "false && s.sets[index] != set").
			setTest(simulationPackage, "TestControllerThatRefusesOneReplicaSetCommitsNoMapOnTheSnapshotsOfAnother"),
		newMutant(35, "restarted replicas match any boot token", "backend/client/boots.go", "return false, nil", "return true, nil").
			setTest(simulationPackage, survivalTest),
		newMutant(35, "a batch is copied before its list is observed", protection, " || p.selectionSequence > p.observed", "").
			setTest("internal/metadata/commitlog", "TestRollbackJustAfterAChangeOfTheListLosesNoDecision"),
		newMutant(35, "a header omits the former list", protection, "if hasCopies && p.sentSelection != selection {", "if false {").
			setTest("internal/metadata/commitlog", "TestRollbackJustAfterAChangeOfTheListLosesNoDecision"),
		newMutant(35, "one witness less suffices", "cluster/logwitness/client.go", ":= selection.RequiredCount, ", ":= selection.RequiredCount-1, ").
			setTest("internal/metadata/commitlog", "TestAnswerWaitsForAsManyDisksAsARoundDoes"),
	)
	registerDirected := func(testName string, m mutant) { registerMutants(m.setTest("internal/metadata/commitlog", testName)) }
	registerDirected("TestAnswerWaitsForAsManyDisksAsARoundDoes", newMutant(35, "an answer does not wait for its copy", protection,
		"closed.copyState, closed.needsProtection = copyPending", "closed.copyState, closed.needsProtection = copySynced"))
	registerDirected("TestCopyProtectsNoAnswerBeforeTheRoundOfAnEarlierBatch", newMutant(35, "a copy protects a batch after an unprotected one", protection,
		"if sequence > p.protected && first.needsProtection {",
		"if sequence > p.protected && first.needsProtection && !slices.ContainsFunc(l.pending, func(b *pendingBatch) bool { return b.copyState == copySynced }) {"))
	registerDirected("TestBatchOfAnUnobservedIndexAwaitsARound",
		newMutant(35, "a batch is copied before its index is observed", protection, "p.indexSequence <= p.observed && ", ""))
	registerDirected("TestCheckpointWhoseEarlyRoundFailsAwaitsAnother",
		newMutant(35, "a failed round observes an index", rounds, "l.isBusy() && l.runRound(l.getMap())", "l.isBusy() && (l.runRound(l.getMap()) || true)"))
	const mapTest = "TestBatchesOfAnUnobservedMapEachAwaitARoundThatFollowsTheirPut"
	registerDirected(mapTest, newMutant(35, "a batch is copied before its map is observed", protection, "mapVersion <= p.observedMapVersion && ", ""))
	registerDirected(mapTest, newMutant(35, "a round observes the puts that end during it", rounds,
		"if l.statistics.RoundCount++;", "coveredPrefix = l.writtenPrefix\n\tif l.statistics.RoundCount++;"))
	for _, m := range []mutant{
		newMutant(35, "no round follows a seal", copies, "s.witnesses.ProtectChange()", "error(nil)"),
		newMutant(35, "a seal reads no copy", "metadata/commitlog/seal.go", "err != nil || hasSameBoots ||", "err != nil || true || hasSameBoots ||"),
		newMutant(35, "a seal leaves the gaps below the highest batch", copies, "sequence < highest.ReplayStart", "sequence < highest.Sequence"),
		newMutant(35, "a seal ignores silent witnesses", copies, "err != nil && !s.precedesLoss", "false && err != nil"),
		newMutant(35, "a seal does not check the backend again", fetch, "waivedNames, err := c.VerifyBackend()", "waivedNames, err := []string(nil), error(nil)"),
	} {
		registerMutants(m.setTest("internal/metadata/commitlog", rollbackTest))
	}
	register := func(testName string, m mutant) { registerMutants(m.setTest("internal/cluster/logwitness", testName)) }
	registerMutants(newMutant(35, "the answer of one witness ends the wait of a seal", fetch, "if !spansHosts(silent) {",
		"if !spansHosts(silent) || len(silent) < l.RequiredCount {").setTest(simulationPackage, "TestSealAwaitsIntactLogWitnessesBesideOneWithAnOldJournal"))
	registerMutants(newMutant(32, "an unreadable record confirms a boot", "cluster/witness/server.go", "if loadErr != nil && s.saved", "if false && s.saved").
		setTest("internal/cluster/witness", "TestWitnessWithACorruptRecordAnswersNoCheckUntilAnExchange"))
	register(quorumTest, newMutant(35, "a seal awaits no witness", fetch, "if !spansHosts(silent) {", "if true || !spansHosts(silent) {"))
	register("TestDamagedFrameHidesNoLaterFrame", newMutant(35, "a damaged frame ends its segment", "cluster/logwitness/frame.go",
		"offset += blockBytes", "offset += len(segment)"))
	register(journalTest, newMutant(35, "a witness overwrites live copies", journal, "if j.isLive(incarnation, sequence) {", "if false && j.isLive(incarnation, sequence) {"))
	register(journalTest, newMutant(35, "a witness acknowledges a failed write", journal, "respond(&rpc.Empty{}, err)", "_ = err\n\t\t\trespond(&rpc.Empty{}, nil)"))
	const retirementTest = "TestCopiesStayUntilAMapThatFollowsTheirsHasRetiredTheLog"
	register(retirementTest, newMutant(35, "a witness drops a log at its seal", server, " && !slices.Contains(current.SealedLogs, incarnation)",
		" && !slices.Contains(current.SealedLogs, 0)"))
	register(retirementTest, newMutant(35, "a witness drops a log that its map precedes", server, "current.Version >= mapVersion && ", ""))
	register("TestOnlyTheRegisteredDiskTakesCopiesAndAnyReturnsThem", newMutant(35, "another disk takes a copy", server, " || listed.DiskID != request.DiskID", ""))
	register("TestFrameWithinAnOverwrittenBatchIsNoEntry", newMutant(35, "a key imitates a frame", "cluster/logwitness/frame.go", "!hasSameSalt || ", "false && !hasSameSalt || "))
	register("TestSelectionOmitsServersThatLeaveOrFailAndPrefersFastOnes",
		newMutant(35, "all copies are on one host", "cluster/logwitness/selection.go", " || !spansHosts(servers)", ""))
}
