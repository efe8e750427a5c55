package mutants

func init() {
	const verdict, evidence = "cluster/rollback/check.go", "cluster/rollback/evidence.go"
	const startTest = "TestStartCheckRefusesSnapshotsWithAndWithoutTheirWitnesses"
	registerMutants(
		newMutant(32, "a waiver overrides a witness that answers", verdict, "checkObservations(local.Replicas, records); err != nil",
			"checkObservations(local.Replicas, records); err != nil && len(local.WaivedWitnesses) == 0").
			setTest("internal/backend", "TestWaivedWitnessThatAnswersExposesSnapshots"),
		newMutant(32, "the waiver of one boot covers the others", evidence, "!slices.Contains(replica.WaivedWitnesses, name)", "false").
			setTest("internal/cluster/rollback", "TestWaiverCountsOnlyForSilentWitnessesThatEveryBootNames"),
		newMutant(32, "a start under a waiver checks only the replica set of the map", "cluster/witness/check.go", "verdict.Kind == rollback.KindWaived", "false").
			setTest("internal/backend", "TestStartUnderAWaiverTakesNoLaterBootOfAnyReplicaSet"),
		newMutant(32, "the first metadata server checks only the replica set of the map", "cluster/witness/check.go", "readErr == nil && positions.Disks != nil", "false").
			setTest("internal/backend", "TestFirstMetadataServerAwaitsEveryReplicaSet"),
		newMutant(32, "a witness reports a loss while the cluster still refuses the snapshots", "cluster/witness/returning.go",
			"else if s.hasHistoryContinued(current) {", "else {").
			setTest("internal/simulation", startTest),
		newMutant(32, "a gateway takes its first map unchecked", "node/role/role.go", "options.Watcher.CheckFirstMap = New", "_ = New").
			setTest("internal/simulation", startTest),
		newMutant(32, "a metadata server starts without the witnesses", "cluster/witness/check.go", "c.Client == nil || local.Map == nil", "true").
			setTest("internal/simulation", startTest),
	)
}
