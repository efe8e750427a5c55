package mutants

func init() {
	registerMutants(
		newMutant(47, "a starting node asks no joined node", "cluster/roster/client.go", "if !entry.HasLeft && entry.Node.Name", "if false && entry.Node.Name").
			setTest("test/identity", "TestJoinedMetadataServerExposesRollbackOfAllDisks"),
		newMutant(47, "a keeper that has just started vouches for the roster", "cluster/roster/keeper.go", "now-k.startedAt >= settlingTime", "true").
			setTest("internal/cluster/roster", "TestKeeperSettlesAndForgets"),
		newMutant(47, "the exit of an earlier process hides a node", "cluster/roster/messages.go", "e.HasLeft == (e.BootID == other.BootID)",
			"e.HasLeft || e.BootID != other.BootID").setTest("internal/cluster/roster", "TestExitIsFinalOnlyForItsProcess"),
	)
}
