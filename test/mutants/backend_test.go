package mutants

func init() {
	const (
		admission = "backend/replication/admission.go"
		exclusion = "backend/replication/exclusion.go"
		heartbeat = "backend/replication/heartbeat.go"
		recovery  = "backend/replication/catchup.go"
		set       = "backend/replication/set.go"
	)
	register := func(testName string, m mutant) { registerMutants(m.setTest("internal/backend", testName)) }

	register("TestReplicaAnswersOnlyAfterMergingBothPeers", newMutant(3, "a replica merges only one peer", recovery,
		"} else if !r.canSkipPeer(membership, remote) {\n\t\t\treturn nil", "} else if false {\n\t\t\treturn nil").
		addEdit(recovery, "remote.getState().heartbeat == nil && !r.canSkipPeer(membership, remote)", "remote.getState().heartbeat == nil && r.getOtherPeer(remote).getState().heartbeat == nil"))
	register("TestCatchUpThrottlesOnlyIndexValues", newMutant(3, "a replica answers before it has caught up", set,
		"if r.mergedBootIDs[group].Load() != bootID {", "if false {"))
	register("TestAcknowledgementFromLostDiskDoesNotCount", newMutant(3, "a quorum ignores boot IDs", "backend/backendrpc/messages.go",
		"return left[leftPosition] == right[leftPosition] &&", "return true || left[leftPosition] == right[leftPosition] &&"))
	register("TestCatchUpDoesNotListTheEqualPagesOfAGroup", newMutant(3, "a merge skips a page whose digest differs", "backend/replication/differences.go",
		"if digest != expected {", "if false && digest != expected {"))
	register("TestPeerRequestsNameOneBoot", newMutant(3, "a merge accepts any boot of the peer", "backend/replication/peer_handlers.go",
		"set.bootID.Load() != route.BootID", "false"))

	register("TestExcludedReplicaDoesNotCountUntilItRejoins", newMutant(25, "an excluded replica still counts", set,
		"bootIDs[position] = boot.ID", "bootIDs[position] = boot.GetRunID()"))
	register("TestExclusionCountsOnlyOnceTheSurvivorHoldsEveryWrite", newMutant(25, "catch-up skips a peer whose exclusion nobody covers", recovery,
		"return isCovered && membership.HasCaughtUp ||", "return (isCovered || true) && membership.HasCaughtUp ||"))
	register("TestRestartBesideExcludedPeerNeedsOnlyTheOtherSurvivor", newMutant(25, "an emptied disk trusts a cover", recovery,
		"return isCovered && membership.HasCaughtUp ||", "return isCovered ||"))
	register("TestExclusionCountsOnlyOnceTheSurvivorHoldsEveryWrite", newMutant(25, "a survivor covers an exclusion without a merge", exclusion,
		"func(*group) {}); err != nil {", "func(*group) {}); false && err != nil {"))
	register("TestCoverEndsWhenTheExcludedServerRejoins", newMutant(25, "a cover outlives its exclusion", set,
		"membership.Boots[position], membership.IsCovered[position] = boot, false", "membership.Boots[position] = boot"))
	register("TestDelayedAnnouncementIsNotRecorded", newMutant(25, "a replaced process regains its position", heartbeat,
		"			raiseBoot(next, position, boot)\n", "			raiseBoot(next, position, boot)\n			if position == heartbeat.Position && boot.ID == heartbeat.BootID && boot.GetRunID() != next.Boots[position].GetRunID() { next.Boots[position] = boot }\n"))
	register("TestReplacedProcessNeverCountsAndExits", newMutant(25, "a replaced disk starts again", recovery,
		"if membership.OwnBootID != 0 &&", "if false &&"))
	register("TestOperatorCannotExcludeBesideEmptyDisk", newMutant(25, "an operator's exclusion accepts an empty disk", exclusion,
		"case !membership.HasCaughtUp:", "case false:"))
	register("TestFailedWriteEndsTheServerAndLosesNothing", newMutant(2, "a server continues after a failed write", "backend/replication/disk.go",
		"if err != nil && !errors.Is(err, localstore.ErrClosed) {\n\t\tm.onWriteError", "if false {\n\t\tm.onWriteError"))
	register("TestCorruptValueThatMayBeAcknowledgedIsNeverRemoved", newMutant(2, "any peer proves that a corrupt key may be absent",
		"backend/replication/corruption.go", "(set.isRecoverySource ||", "(true ||"))
	register("TestCorruptValueBesideASnapshotStaysUntilARecovery", newMutant(2, "a snapshot proves that a corrupt key may be absent",
		"backend/replication/corruption.go", "= loaded.CommitCounts[class]", "= 0"))
	register("TestCorruptValueStaysAfterAnOperatorHasExcludedItsServer", newMutant(2, "the cover of a later boot proves that a corrupt key may be absent",
		"backend/replication/corruption.go", "CoveredBootIDs[r.position] != loaded.BootID", "CoveredBootIDs[r.position] < loaded.BootID"))
	register("TestCorruptValueBesideASnapshotStaysUntilARecovery", newMutant(32, "a catch-up claims the commits of a source whose corrupt value it omits",
		"backend/replication/lineage.go", "if source == damaged {", "if false {"))
	register("TestUnobservedCorruptValueStaysBesideAnOldDisk", newMutant(24, "an old disk omits a corrupt value",
		"backend/replication/damagedsource.go", "return name != source.name", "return false"))
	register("TestCorruptValueBesideASnapshotStaysAfterAFinalization", newMutant(32, "a disk from before cluster version 13 omits a corrupt value",
		"backend/replication/damagedsource.go", "!membership.PermitsOmission", "false"))
	register("TestSnapshotIsRefusedIfItsCatchUpLosesTheOnlyCopy", newMutant(32, "boots that are catching up supersede an observation",
		"backend/backendrpc/lineage.go", "hasLaterBoots && !o.IsProvisional", "hasLaterBoots"))
	register("TestSnapshotIsRefusedIfItsCatchUpLosesTheOnlyCopy", newMutant(32, "a boot continues its catch-up with a smaller lineage",
		"backend/replication/lineage.go", "next.lineage.IncludesLineage(o.lineage) && ", ""))
	register("TestCatchUpMergesAgainIfACurrentDiskReturns", newMutant(32, "a boot continues its catch-up with a larger lineage",
		"backend/replication/lineage.go", " && o.lineage.IncludesLineage(&ended)", ""))

	register("TestSwitchStopsTheSourcesBeforeTheTargetsServe", newMutant(26, "a target serves before its import", admission,
		"if slot.Phase != backendrpc.PhaseSwitching ||", "if true ||"))
	register("TestSwitchStopsTheSourcesBeforeTheTargetsServe", newMutant(26, "an import reads sources that still serve", "backend/replication/import.go",
		"slot.PhaseVersion != request.PhaseVersion ||", "false ||"))
	register("TestSwitchStopsTheSourcesBeforeTheTargetsServe", newMutant(26, "an import merges one source", "backend/replication/import.go",
		"for _, member := range quorum {", "for _, member := range quorum[:1] {"))
	register("TestWriteThatOverlapsTheSwitchIsNotAcknowledged", newMutant(26, "a write checks the layout only before its commit", admission,
		"epoch != admitted.epoch {", "false {"))
	register("TestCatchUpWaitsForThePeersLayout", newMutant(26, "a replica catches up with an older layout than its peer's", heartbeat,
		"if heartbeat.LayoutVersion > p.set.server.view.Load().Version {\n\t\treturn nil", "if false {\n\t\treturn nil"))
	register("TestMoveEndsOnlyAfterQuorumHasImported", newMutant(26, "a move ends before the targets have imported", "backend/coordinator/moves.go",
		"bool { return reply.IsCopied })", "bool { return true })"))
	registerMutants(
		newMutant(26, "a layout is committed without a check for higher ballots", "backend/coordinator/register.go", "} else if highest != ballot {", "} else if false {").
			setTest("internal/backend/coordinator", "TestRacingCommitsAgreeOnOneLayout"),
		newMutant(26, "a layout replaces one that may be committed", "backend/coordinator/register.go", "case proposed != 0:", "case false:").
			setTest("internal/backend/coordinator", "TestRacingCommitsAgreeOnOneLayout"),
	)
}
