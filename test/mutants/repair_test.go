package mutants

func init() {
	const formerServerTest = "TestFormerServerKeepsTheRecordsThatAnOldDiskLacks"
	registerMutants(
		newMutant(27, "a partial copy replaces a replica for good", "controller/repair.go", "if job.progress.Partial {", "if false {").
			setTest("internal/controller", formerServerTest),
		newMutant(27, "a former server deletes its replica", "storage/table.go",
			"return t.isMoved(v) && ", "return !v.listed && t.isFormerServer(v.entry) || t.isMoved(v) && ").
			setTest("internal/controller", formerServerTest),
		newMutant(27, "a former server is released before its records are merged", "controller/moves.go",
			"return server.isReplicaComplete(volume.ID) &&", "return server.countsAsCopy(volume.ID) &&").
			setTest("internal/controller", formerServerTest),
		newMutant(27, "an unreadable record counts as lost", "storage/transfer.go", "if reply.Unreadable {", "if false {").
			setTest("internal/storage", "TestCopyIsPartialWhileARecordIsUnreadable"),
	)
}
