package mutants

func init() {
	const (
		history      = "backend/client/history.go"
		lineage      = "backend/replication/lineage.go"
		rollbackTest = "TestClientRefusesRolledBackDisksUntilTheCurrentOnesReturn"
	)
	register := func(testName string, m mutant) { registerMutants(m.setTest("internal/backend", testName)) }

	register(rollbackTest, newMutant(32, "a client accepts any boot", history, "return h.verifiedBootIDs[position].Load() == bootID", "h.verifiedBootIDs[position].Store(bootID)\n\treturn true"))
	register(rollbackTest, newMutant(32, "a lineage ignores commit counts", "backend/backendrpc/lineage.go", "isFound && l.Boots[position][index].CommitCounts.Includes(boot.CommitCounts)", "isFound"))
	register(rollbackTest, newMutant(32, "an old disk stores a refused write", "backend/replication/handlers.go", "isSkipped := verified != backendrpc.BootIDs{} &&", "isSkipped := false &&"))
	register("TestClientRefusesTwoServersUntilTheyHaveMergedTheThird", newMutant(32, "new boots beside an excluded replica need no witness", history, "return new(observation.BootIDs)", "return nil"))
	register("TestClientAsksTheWitnessesBeforeItUsesANewBoot", newMutant(32, "a new boot is checked without the witnesses", history, "publish == nil && readEvidence == nil", "true"))
	register("TestRestartedWitnessExposesSnapshotsToARunningClient", newMutant(32, "a new boot is checked without the saved records", history, "if readEvidence != nil {", "if false {"))
	register("TestWriteToALaterSlotStaysObservedAfterTheEarlierSlotsHaveLeft", newMutant(32, "later boots replace an observation of a later epoch", "backend/backendrpc/lineage.go",
		"o.Epoch < earlier.Epoch || ", ""))
	register("TestRollbackOfASetThatWasCreatedAgainWithALowerLossCountIsRefused", newMutant(32, "an observation takes only its repliers' loss count", history,
		"max(h.maxLossCount, left", "max(left"))
	const records, verdict = "cluster/witness/records.go", "cluster/rollback/check.go"
	register("TestRunningMemberExposesSnapshotsToAnIdleOne", newMutant(32, "a new boot is checked without the other members", records, "(current, members...)", "(current)"))
	register("TestRunningClientUsesNoNewBootWhileMostWitnessesAreDown", newMutant(32, "silent witnesses confirm a new boot", verdict,
		"&& evidence.checkQuorums(nil) != nil", "&& false"))
	registerMutants(newMutant(32, "a metadata server confirms boots that it has not used", verdict, "observation.BootIDs[replica.Position] != replica.BootID", "false").
		setTest("internal/cluster/rollback", "TestRunningMetadataServerConfirmsOnlyTheBootsThatItHasUsed"))
	register("TestDiskOfAnAbandonedHistoryIsNeverMerged", newMutant(32, "replicas merge two histories", "backend/replication/divergence.go", "return !isOrdered ||", "return false && !isOrdered ||"))
	register("TestRandomRestoresNeverMixTwoHistories", newMutant(32, "an empty disk passes on the boots of two histories", "backend/replication/divergence.go",
		"if r.isCaughtUp(membership) || r.hasRecorded(", "if true || r.hasRecorded("))
	register("TestLayoutOfAnAbandonedHistoryIsNeverAdopted", newMutant(32, "a server adopts the layout of an abandoned history", "backend/client/directory.go",
		"reply.Layout != nil && isSameHistory {", "reply.Layout != nil {"))
	const missedImport = "backend/replication/missedimport.go"
	register("TestSnapshotsOfAMoveTargetFromBeforeItsImportAnswerNothing", newMutant(32, "a set serves a slot that it has not imported", missedImport,
		"&& !r.hasImport(replica, slot.GetEpoch(r.members))", "&& false"))
	register("TestImportSurvivesTheReplacementOfBothImporters", newMutant(32, "a merge passes on no import", missedImport, "&& epoch <= importedEpoch", "&& false"))
	register("TestEmptyDiskBesideTwoSnapshotsOfAMoveTargetAnswersNothing", newMutant(32, "any merge counts as an import", missedImport, "&& epoch <= importedEpoch", ""))
	register("TestDisksOfFormat5ServeTheSlotsThatHaveMovedToThem", newMutant(32, "an upgrade infers no import", missedImport, "max(initialEpoch, lastEpochs[key])", "initialEpoch"))
	register("TestTargetsImportNothingFromRolledBackSources", newMutant(32, "an import reads sources that no witness has confirmed", "backend/replication/witnessed.go",
		"slot.SourceEpoch != 0", "false"))
	register("TestTargetsImportNothingFromSourcesThatLackTheirOwnImport", newMutant(32, "an import reads sources that lack their own import", missedImport,
		"isImporting := slot.Replicas == r.members &&", "isImporting :="))
	register("TestSwitchOfTheMapsSlotCompletesAfterAPowerLoss", newMutant(32, "a source reads the map from targets that wait for it", "cluster/witness/check.go", "isLocalRead := !errors", "isLocalRead := false && !errors"))
	const evidence = "backend/replication/layoutevidence.go"
	register("TestAbandonedServersPassOnNoLayoutDuringAStart", newMutant(32, "servers that joined later confirm their own layout", evidence, "if r.members[0] <=", "if true || r.members[0] <="))
	register("TestRestoredDiskAwaitsItsLatePeerBesideOneThatTheRestoreMissed", newMutant(32, "a disk gives up slots without a peer's evidence", evidence, "return !needsEvidence", "return true"))
	register("TestNoNodeStartsOnReplacementsBesideAMetadataServerOnTheSnapshots", newMutant(32, "a member of another history confirms a start", verdict,
		"published.Contradicts(record.MemberPosition)", "false"))
	register("TestSourceOfASwitchIsComparedWithTheWitnesses", newMutant(32, "a check omits the source of a switch", history,
		"slot.GetEpoch(set) != 0", "set == slot.Replicas"))
	const lossTest = "TestReportOfLostWritesLastsUntilItIsAcknowledged"
	register(lossTest, newMutant(32, "an exchange discards the lost writes", "cluster/witness/server.go", "(current, false)", "(current, true)"))
	register(lossTest, newMutant(32, "a restart ends the report of lost writes", "cluster/witness/returning.go", `loaded.Loss.Reason != ""`, "false"))
	register("TestWitnessThatIsCutOffAcrossARollbackReportsTheLostWrites", newMutant(32, "a later boot supersedes an uncompared observation",
		"cluster/witness/returning.go", "!isKept && loss.Reason", "false && !isKept && loss.Reason"))
	const staleLayout = "backend/replication/stalelayout.go"
	register("TestNewClientIgnoresTheLayoutOnSnapshotsOfDrainedServers", newMutant(32, "a replica set serves slots that a confirmed layout has moved", staleLayout,
		"refused.Slots[slotIndex].Epoch > current.Slots[slotIndex].Epoch", "false"))
	registerMutants(newMutant(32, "a shard stays closed after an accepted loss", "cluster/clustermap/history.go", "member.PrecedesLoss = true", "member.PrecedesLoss = false").
		setTest("internal/controller", "TestShardsOpenAfterTheLossOfTheirLogIsAccepted"))
	registerMutants(newMutant(32, "a shard keeps pointers into volumes that were given up", "metadata/salvage.go", "return current.FindVolume(piece.Volume) == nil", "return false && piece.Volume == 0").
		setTest("internal/controller", "TestAcceptedLossKeepsNoPointerIntoAnUnlistedVolume"))
	registerMutants(newMutant(32, "the only copy of a lost flush is collected", "controller/term.go", "if !t.isServingEveryShard() {", "if false {").
		setTest("internal/controller", "TestRetiredLogIsKeptWhileAShardIsClosed"))
	registerMutants(newMutant(32, "a commit records one replica set", "cluster/witness/commit.go", "range p.Client.ListObservations() {", "range p.Client.ListObservations()[:1] {").
		setTest("internal/cluster/witness", "TestCommitRecordsEveryReplicaSetThatHasChanged"))
	registerMutants(newMutant(32, "a brief failure removes a witness", "cluster/witness/publisher.go", "listed.Downtime >= minDowntime", "true").
		setTest("internal/cluster/witness", "TestFailedServerWithoutVolumesGetsCommitsUntilTheRepairDelay"))
	registerMutants(newMutant(32, "failed witnesses alone confirm a start", "cluster/witness/quorum.go", ", listNodes(l.withoutFailed)", "").
		setTest("internal/cluster/witness", "TestStartCountsFailedServersThatMayHaveReturned"))
	registerMutants(newMutant(32, "a start never counts a failed witness", "cluster/witness/quorum.go", "listNodes(l.active), ", "").
		setTest("internal/cluster/witness", "TestStartCountsFailedServersThatMayHaveReturned"))
	registerMutants(newMutant(32, "a commit awaits one list of witnesses", "cluster/witness/quorum.go", " && quorum.CountVotes(l.withoutFailed, isCounted).IsMajority()", "").
		setTest("internal/cluster/witness", "TestCommitAwaitsEachListThatCanConfirmAStart"))
	register("TestRunningPeerExposesTwoSnapshotsOfTheCurrentBoots", newMutant(24, "a snapshot of the current boot is no old disk", "backend/replication/progress.go", "return maxReported != nil &&", "return false && maxReported != nil &&"))
}
