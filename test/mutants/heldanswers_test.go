package mutants

func init() {
	const (
		witnessPackage = "internal/cluster/witness"
		quorum         = "cluster/witness/quorum.go"
		round          = "cluster/witness/round.go"
		sealTest       = "TestSealAndBucketCreationWaitForTheWitnesses"
	)
	registerMutants(
		newMutant(35, "an answer follows a failed round", "metadata/commitlog/rounds.go", "if !isRecorded && err == nil {", "if !isRecorded {").
			setTest(simulationPackage, "TestDeleteDuringAStallOfAllWitnessesIsRefusedOrOutlastsARollback"),
		newMutant(35, "a seal ends after a failed round", "metadata/commitlog/copies.go", "!s.precedesLoss && err != nil", "false && err != nil").
			setTest(simulationPackage, sealTest),
		newMutant(35, "a bucket is created after a failed round", "controller/term.go", "runRound = witnesses.ProtectChange", "runRound = t.protectChange").
			setTest(simulationPackage, sealTest),
		newMutant(35, "a check only asks the fallback list", quorum, ", Fallback: l.fallback}", "}").
			setTest(simulationPackage, "TestStartAwaitsTheServersThatHaveRecordedBesideThreeSilentWitnesses"),
		newMutant(35, "a round has no fallback", quorum, " || l.fallback.HasQuorum(hasRecorded)", "").
			setTest(simulationPackage, "TestWritesAndTakeoversStayProtectedBesideThreeSilentWitnesses"),
		newMutant(35, "two lost hosts of four stop the rounds", "cluster/rollback/fallback.go", "len(isLost) <= maxDomainCount", "len(isLost) < maxDomainCount").
			setTest(simulationPackage, "TestWritesStayProtectedBesideTwoLostHostsOfFour"),
		newMutant(35, "a waiver outlasts the return of its witness", "cluster/witness/waivers.go", "recordTime > waivedAt", "recordTime > now").
			setTest(simulationPackage, "TestWaiverReleasesNoAnswerOnceItsWitnessesHaveReturned"),
		newMutant(35, "a round omits the lists of earlier maps", round, "else if len(listed.fallback) > 0 {", "else if false {").
			setTest(witnessPackage, "TestRoundAfterAChangeOfTheListNeedsAQuorumOfTheEarlierList"),
		newMutant(35, "a round falls back before the cluster version is raised", quorum, "if current.ClusterVersion >= fallbackVersion {", "if true {").
			setTest(witnessPackage, "TestRoundBeforeTheFallbackVersionNeitherCallsTheReserveWitnessNorHoldsAnswers"),
	)
}
