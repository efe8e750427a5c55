package mutants

func init() {
	const (
		readerTest   = "TestReaderFollowsOnlyItsOwnHistory"
		diskTest     = "TestDiskOfAnotherHistoryWaitsUnchangedUntilTheLossIsAccepted"
		requestTest  = "TestRequestFromAnotherHistoryIsNotExecuted"
		rollbackTest = "TestRolledBackDisksWaitUnchangedUnlessTheyShareAHost"
	)
	registerMutants(
		newMutant(32, "a delta is applied to a map of another term", "cluster/clustermap/history.go", " || delta.BaseTermID != m.getTermID()", "").
			setTest("internal/cluster/mapstore", readerTest),
		newMutant(32, "a snapshot replaces a map of another history", "cluster/mapstore/store.go", "snapshot.CheckIncludes(known.GetPosition())", "error(nil)").
			setTest("internal/cluster/mapstore", readerTest),
		newMutant(32, "a storage disk joins another history", "controller/planner/registration.go", "if !current.AdmitsDisk(claim.DiskPosition) {", "if false {").
			setTest("internal/controller", diskTest),
		newMutant(32, "an accepted loss reuses volume IDs", "cluster/clustermap/history.go", "max(p.NextVolumeID, other.NextVolumeID)", "p.NextVolumeID").
			setTest("internal/controller", diskTest),
		newMutant(32, "an owner executes a request from another history", "metadata/dispatch.go", "request.Owner != 0 && ", "false && ").
			setTest("internal/controller", requestTest),
		newMutant(32, "the controller executes a request from another history", "controller/controller.go", "request.Recipient == 0 || ", "true || ").
			setTest("internal/controller", requestTest),
		newMutant(32, "two rolled-back storage disks join", "controller/planner/registration.go", "if !claim.IsRolledBack {", "if true {").
			setTest("internal/controller", rollbackTest),
		newMutant(32, "a stored replica is opened as a new volume", "storage/table.go", " && !isStored", " && (!isStored || v.loadState == loaded)").
			setTest("internal/storage", "TestStoredReplicaIsNeverOpenedAsANewVolume"),
		newMutant(24, "a corrupt identity is trusted", "node/datadir/datadir.go", " || !found.hasValidChecksum()", "").
			setTest("internal/node/datadir", "TestNoFlippedBitChangesWhatTheDiskRecords"),
		newMutant(24, "a disk of another creation stops the metadata servers", "cluster/rollback/check.go", "published != nil && disk.Creat", "false && disk.Creat").
			setTest("internal/cluster/rollback", "TestMetadataServerStartsUnlessItsWitnessesContradictTheBackend"),
		newMutant(32, "a refused disk stops the metadata servers", "controller/planner/registration.go", "current.RefuseDisk(claim.DiskPosition)", "").
			setTest("internal/controller", diskTest),
		newMutant(23, "the disk of a lost volume is refused", "controller/planner/registration.go", "return volume.Lost || ", "return ").
			setTest("internal/controller", "TestReplacedDiskReturnsAtAnyAddressWhileRecordsAreMissing"),
	)
}
