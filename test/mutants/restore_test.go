package mutants

func init() {
	registerMutants(
		newMutant(51, "a shard serves before all are restored", "cluster/clustermap/balance.go", " || d.CountUnrestoredShards() > 0", "").
			setTest("internal/cluster/clustermap", "TestNoShardIsAssignedUntilAllAreRestored"),
		newMutant(51, "a late restore replaces a shard", "cluster/clustermap/restore.go", " && d.Shards[id].Source.Kind == SourceArchive", "").
			setTest("internal/cluster/clustermap", "TestLateRestoreKeepsTheShard"),
		newMutant(52, "a restore writes without its condition", "node/archiverestore/object.go", "Conditions: conditions,", "SentConditions: conditions,").
			setTest("test/restore", "TestPrefixRestoreKeepsConcurrentWrites"),
	)
}
