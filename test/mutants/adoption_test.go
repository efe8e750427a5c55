package mutants

func init() {
	const (
		adoption    = "cluster/clustermap/adoption.go"
		holdersTest = "TestAcceptedLossRecordsTheHoldersOfAMovedVolume"
	)
	registerMutants(
		newMutant(32, "a recovery keeps the emptied replicas of a moved volume", adoption, "if len(substitutes) == 0 {", "if true {").
			setTest("internal/cluster/clustermap", holdersTest),
		newMutant(32, "a recovery replaces an absent replica by a partial copy", adoption, "(!isAbsent || !hasListedHolder)", "(true || !isAbsent || !hasListedHolder)").
			setTest("internal/cluster/clustermap", holdersTest),
		newMutant(32, "a recovery keeps absent witnesses", "cluster/witness/publisher.go", " && listed.BootID != clustermap.AbsentBootID", "").
			setTest("internal/cluster/witness", "TestAbsentServerIsNoWitnessUntilItRegisters"),
	)
}
