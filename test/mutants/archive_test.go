package mutants

func init() {
	const pruningTest, handoffTest = "TestInterruptedPruningLeavesEveryListedPointWhole", "TestChangesReachTheArchiveThroughHandoffsWithoutAScan"
	registerMutants(
		newMutant(48, "an owner answers during a cut", "metadata/commitlog/commit.go", "; l.hold == nil { // R48", "; true {").
			addEdit("metadata/commitlog/commit.go", " && l.hold == nil ||", " ||").
			setTest("internal/simulation", "TestCutHasTheArtifactOfEachManifest"),
		newMutant(48, "an owner confirms a hold that has timed out", "metadata/cut.go", "if !c.hold.End() {", "if !c.hold.End() && false {").
			setTest("internal/simulation", "TestCutHasTheArtifactOfEachManifest"),
		newMutant(48, "an owner confirms a cut without a fence check", "metadata/cut.go", "return c.owner.log.WaitForCommit(c.sequence)", "return nil").
			setTest("internal/simulation", "TestCutOfASealedOwnerIsNotConfirmed"),
		newMutant(49, "two rounds continue one head", "cluster/clustermap/backup.go", "if hasSameHead && ", "if (hasSameHead || true) && ").
			setTest("internal/cluster/clustermap", "TestOnlyOneRoundContinuesAHead"),
		newMutant(49, "pruning deletes the files of later rounds", "archive/prune.go", "if isValid && id.Round >= endRound {", "if false {").
			setTest("internal/archive", pruningTest),
		newMutant(49, "pruning leaves the expired points listed", "archive/prune.go", "expiredIDs, deleteBatchSize", "expiredIDs[:0], deleteBatchSize").
			setTest("internal/archive", pruningTest),
		newMutant(63, "a writer ignores another's claim", "metadata/archiver/conflict.go", "} else if isContested {", "} else if isContested && false {").
			setTest("internal/simulation", "TestOnlyOneCloneContinuesAnArchive"),
		newMutant(63, "a writer trusts the claims on a pruned point", "metadata/archiver/conflict.go", "; !archive.IsDamage(err) {\n\t\t\t\treturn err",
			"; true || err == nil {\n\t\t\t\treturn nil").setTest("internal/simulation", "TestPrunedClaimHidesNoClone"),
		newMutant(63, "a cluster ignores another owner", "archive/owner.go", `if otherName != "" {`, "if false {").
			setTest("internal/archive", "TestOnlyOneClusterClaimsAnArchive"),
		newMutant(64, "pruning ignores a recorded conflict", "metadata/archiver/pruning.go", "checkConflict(target); err != nil", "checkConflict(target); false").
			setTest("internal/simulation", "TestLateCloneStopsOnlyThePruning"),
		newMutant(64, "pruning ignores a longer period", "metadata/archiver/pruning.go", "current.Backup.Settings.Keep > planned.Backup.Settings.Keep", "false").
			setTest("internal/simulation", "TestPruningObeysThePresentSettings"),
		newMutant(64, "pruning outlasts a stop", "metadata/archiver/pruning.go", "err == nil && (!c.isCoordinator(current) ||", "err == nil && (").
			setTest("internal/simulation", "TestPruningObeysThePresentSettings"),
		newMutant(49, "pruning trusts the files of a damaged point", "archive/prune.go", "for ; !isComplete; index++ {", "for ; index == keptIndex; index++ {").
			setTest("internal/archive", "TestPruningPassesADamagedPoint"),
		newMutant(50, "a shard without a body is not scanned again", "metadata/archiver/shardwriter.go", "state.MapVersion = 0", "_ = state").
			setTest("internal/simulation", "TestBodyThatWasUnreadableReachesTheNextPoint"),
		newMutant(60, "pruning lists the pins only once", "archive/prune.go", " || pinnedRound < oldest.Round", "").
			setTest("internal/archive", "TestPruningKeepsAPinnedPointUntilThePinExpires"),
		newMutant(50, "the journal lacks tombstones", "metadata/index/merge.go", " && !r.isJournaled", "").
			setTest("internal/simulation", handoffTest),
		newMutant(50, "an incomplete journal is shipped", "metadata/index/journal.go", "return !s.state.journal.floor.isAfter(position)", "return true").
			setTest("internal/metadata/index", "TestChangesBringACopyUpToDateOrAreRefused"),
		newMutant(50, "a bucket that was omitted gets no scan", "metadata/archiver/round.go", "bucket.ID < base.Map.NextBucketID &&", "false &&").
			setTest("internal/simulation", handoffTest),
		newMutant(50, "the removal of a group causes no scan", "metadata/archiver/round.go", " || bucket.Retention.GroupRemovedAt > base.Map.Version", "").
			setTest("internal/simulation", "TestExpiredObjectStaysAbsentOnceItsGroupIsGone"),
		newMutant(50, "collection ignores the pins", "metadata/collector/reporter.go", " && !r.isKeptForBackup(volume.ID)", "").
			setTest("internal/simulation", "TestSlowRoundPinsItsVolumesAndNotThoseOfACache"),
	)
}
