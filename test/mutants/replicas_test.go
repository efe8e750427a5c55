package mutants

// Each of these mutants is correct for a volume of two replicas.
func init() {
	registerMutants(
		newMutant(18, "two of three replicas acknowledge an append", "storage/extent/transfer.go",
			"if a.calls[index].isPending() {", "if index < 2 && a.calls[index].isPending() {").
			setTest("internal/storage/extent", "TestWriteWaitsForTheSlowestOfThreeReplicas"),
		newMutant(18, "a catch-up reads only one other replica", "storage/table.go",
			"append(v.entry.ListServers(), ", "append(v.entry.ListServers()[:2:2], ").
			setTest("internal/storage", "TestTwoOldDisksOfThreeDoNotCatchUpFromEachOther"),
		newMutant(23, "a handover ends after two replicas", "storage/handover.go",
			"r.table.listPeers(v), slices.Clone", "r.table.listPeers(v)[:min(2, len(r.table.listPeers(v)))], slices.Clone").
			setTest("internal/storage", "TestMovedReplicaIsKeptUntilEachOfThreeReplicasHasItsRecords"),
		newMutant(27, "a second former server replaces the first", "cluster/clustermap/volumes.go",
			"slices.Concat(copied.FormerServers, []string{previous})", "[]string{previous}").
			setTest("internal/controller", "TestEachOfTwoFormerServersKeepsItsRecords"),
		newMutant(2, "a third replica counts as read", "controller/planner/lost.go",
			"slices.Concat(v.getReplicas(volume), ", "slices.Concat(v.getReplicas(volume)[:2], ").
			setTest("internal/controller", "TestRecordsOfThreeReplicasAreLostOnlyOnceAllAreDeclaredLost"),
		newMutant(33, "the damage of a third replica is ignored", "storage/extent/intact.go",
			"range replicas.getServers()", "range replicas.getServers()[:2]").
			setTest("internal/storage/extent", "TestVerificationCoversEachOfThreeReplicas"),
	)
}
