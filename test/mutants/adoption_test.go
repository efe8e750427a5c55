package mutants

func init() {
	const (
		adoption    = "cluster/clustermap/adoption.go"
		holdersTest = "TestAcceptedLossRecordsTheHoldersOfAMovedVolume"
	)
	registerMutants(
		newMutant(32, "a recovery keeps the emptied replicas of a moved volume", adoption, "if len(substitutes) == 0 {", "if true {").
			setTest("internal/cluster/clustermap", holdersTest),
		newMutant(32, "a recovery replaces an absent replica by a partial copy", adoption, "&& !hasListedHolder", "&& (true || !hasListedHolder)").
			setTest("internal/cluster/clustermap", holdersTest),
		newMutant(27, "a recovery forgets the absent source of a partial copy", adoption, "[]string{volume.Replicas[index].Server}", "nil").
			setTest("internal/cluster/clustermap", holdersTest),
		newMutant(2, "a recovery declares an unconfigured server lost", adoption, "d.putStorageServer(listed)", "d.putStorageServer(listed); d.DeclareLost(listed.Name)").
			setTest("internal/cluster/clustermap", holdersTest),
		newMutant(2, "a volume that may have moved to an absent disk is lost", "controller/planner/lost.go", "if !v.mayHaveMoved(volume) {", "if true {").
			setTest("internal/controller/planner", "TestEmptiedVolumeIsNotLostWhileUndeclaredServersAreAbsent"),
		newMutant(2, "a recovery lists a holder that is declared lost", adoption, "changed.Lost = false", "changed.Lost = server.Lost").
			setTest("internal/cluster/clustermap", "TestAcceptedLossRevokesTheDeclaredLossOfANewHolder"),
		newMutant(32, "a recovery keeps absent witnesses", "cluster/witness/publisher.go", " && listed.BootID != clustermap.AbsentBootID", "").
			setTest("internal/cluster/witness", "TestAbsentServerIsNoWitnessUntilItRegisters"),
	)
}
