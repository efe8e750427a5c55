package mutants

func init() {
	const formerServerTest = "TestFormerServerKeepsTheRecordsThatAnOldDiskLacks"
	const restartTest = "TestMissingRecordIsStillReportedAfterARestart"
	registerMutants(
		newMutant(27, "a partial copy replaces a replica for good", "controller/planner/repair.go", "if job.progress.Partial {", "if false {").
			setTest("internal/controller", formerServerTest),
		newMutant(27, "a former server deletes its replica", "storage/table.go",
			"return t.isMoved(v) && ", "return !v.listed && t.isFormerServer(v.entry) || t.isMoved(v) && ").
			setTest("internal/controller", formerServerTest),
		newMutant(27, "a former server is released before its records are merged", "controller/planner/moves.go",
			"return server.isReplicaComplete(volume.ID) &&", "return server.countsAsCopy(volume.ID) &&").
			setTest("internal/controller/planner", "TestFormerServerIsReleasedOnlyOnceBothReplicasHaveItsRecords"),
		newMutant(27, "an unreadable record counts as lost", "storage/transfer.go", "if reply.Unreadable {", "if false {").
			setTest("internal/storage", "TestCopyIsPartialWhileARecordIsUnreadable"),
		newMutant(2, "one declaration gives up the disks of all servers", "controller/planner/lost.go",
			"|| slices.ContainsFunc(unread, func(server clustermap.StorageServer) bool { return !server.Lost })",
			"|| !slices.ContainsFunc(unread, func(server clustermap.StorageServer) bool { return server.Lost })").
			setTest("internal/controller", "TestNothingIsLostWhileAHolderIsUndeclared"),
		newMutant(2, "a replaced disk counts as read", "controller/planner/lost.go", "return !hasAssignedDisk && ", "return false && !hasAssignedDisk && ").
			setTest("internal/controller", "TestNothingIsLostWhileAHolderIsUndeclared"),
		newMutant(2, "a replica that has not caught up reports a loss", "storage/volume.go", " && v.isCaughtUp() && len(", " && len(").
			setTest("internal/storage", "TestOnlyACaughtUpReplicaOfALostVolumeReportsALoss"),
		newMutant(2, "a lost delete removes a later version", "metadata/lost.go", "if !slices.Contains(current.Object.Pieces, lost) {", "if !slices.Contains(entry.Object.Pieces, lost) {").
			setTest("test/identity", "TestLostDisksOfDeadServers"),
		newMutant(33, "a catch-up forgets the records that it could not fetch", "storage/catchup.go", "r.reportLostRecords(v, unfetched)", "_ = unfetched").
			setTest("internal/storage", restartTest),
		newMutant(33, "a catalog omits the damaged records", "storage/recovery.go", "Damaged: damaged, ", "").
			setTest("internal/storage", restartTest),
		newMutant(33, "a handover skips the records that a replica lists as damaged", "storage/handover.go", ".Subtract(reply.Damaged)", "").
			setTest("internal/storage", "TestMovedReplicaHandsOverARecordThatIsListedButMissing"),
		newMutant(33, "a rewritten record counts as intact without a read", "storage/transfer.go", "if len(rewritten) > 0 {", "if false {").
			setTest("internal/simulation", "TestUnrepairableReplicaWithoutATargetIsCollected"),
		newMutant(33, "a record that a pointer names stays unlisted", "storage/read.go", "r.table.markMissing(v, invalid)", "r.table.markDamaged(v, invalid)").
			setTest("internal/storage", "TestReadReportsARecordThatAScanTookForAHole"),
		newMutant(33, "a write creates a deleted file again", "storage/append.go", "mustExist := v.hasIntactRecords(extent)", "mustExist := false").
			setTest("internal/storage", "TestWriteFindsTheRestOfADeletedFileThatWasNotOpen"),
		newMutant(33, "records count as lost while a returned disk hands them over", "controller/planner/moves.go", "len(senders) > 0 && volume.Lost", "false && volume.Lost").
			setTest("internal/simulation", "TestReturnedDiskIsNeededUntilItHasHandedOver"),
	)
}
