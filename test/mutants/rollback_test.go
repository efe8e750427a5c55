package mutants

func init() {
	const verdict, evidence = "cluster/rollback/check.go", "cluster/rollback/evidence.go"
	registerMutants(
		newMutant(32, "a waiver overrides a witness that answers", verdict, "checkObservations(local.Replicas, records); err != nil",
			"checkObservations(local.Replicas, records); err != nil && len(local.WaivedWitnesses) == 0").
			setTest("internal/backend", "TestWaivedWitnessThatAnswersExposesSnapshots"),
		newMutant(32, "the waiver of one boot covers the others", evidence, "!slices.Contains(replica.WaivedWitnesses, name)", "false").
			setTest("internal/cluster/rollback", "TestWaiverCountsOnlyForSilentWitnessesThatEveryBootNames"),
		newMutant(32, "a start under a waiver checks only the replica set of the map", "cluster/witness/check.go", "verdict.Kind == rollback.KindWaived", "false").
			setTest("internal/backend", "TestStartUnderAWaiverTakesNoLaterBootOfAnyReplicaSet"),
	)
}
