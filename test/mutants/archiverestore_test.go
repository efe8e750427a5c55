package mutants

func init() {
	registerMutants(
		newMutant(51, "a shard serves before all are restored", "cluster/clustermap/balance.go", " || d.CountUnrestoredShards() > 0", "").
			setTest("internal/cluster/clustermap", "TestNoShardIsAssignedUntilAllAreRestored"),
		newMutant(51, "a late restore replaces a shard", "cluster/clustermap/restore.go", " && d.Shards[id].Source.Kind == SourceArchive", "").
			setTest("internal/cluster/clustermap", "TestLateRestoreKeepsTheShard"),
		newMutant(51, "a metadata server creates a map during a restore", "controller/controller.go", " && !c.dependencies.MayCreateMap()", " && false").
			setTest("internal/controller", "TestRestoredClusterWaitsForItsMapAndForEveryShard"),
		newMutant(52, "a restore writes without its condition", "node/archiverestore/object.go", "Conditions: conditions,", "SentConditions: conditions,").
			setTest("test/restore", "TestPrefixRestoreKeepsConcurrentWrites"),
	)
}
