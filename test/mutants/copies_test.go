package mutants

func init() {
	registerMutants(
		newMutant(39, "a slow server costs a body its third copy", "storage/extent/placement.go",
			"candidate.bestRank <= requiredRank", "(candidate.bestRank <= requiredRank || true)").
			setTest("internal/storage/extent", "TestBodyGetsThreeCopiesWhileThreeServersWork"),
		newMutant(39, "an owner accepts a pointer with too few copies", "metadata/write.go", " || volume.GetAcceptedCopyCount() < copyCount", "").
			setTest("internal/simulation", "TestWriteInProgressGetsTheThirdCopy"),
		newMutant(39, "counts from before a bucket's third copy demote a volume", "cluster/clustermap/copies.go", " || d.GetCopiesChangedAt() > confirmedVersion", "").
			setTest("internal/cluster/clustermap", "TestDemotionNeedsCountsThatFollowEveryChange"),
		newMutant(39, "counts from before the refusal of pointers demote a volume", "cluster/clustermap/copies.go", " && volume.ChangedAt <= confirmedVersion", "").
			setTest("internal/cluster/clustermap", "TestDemotionNeedsCountsThatFollowEveryChange"),
		newMutant(39, "a volume is demoted with the pointers of a bucket of three copies", "metadata/collector/reporter.go",
			"== clustermap.MaxReplicaCount", "> clustermap.MaxReplicaCount").
			setTest("internal/simulation", "TestDemotionLeavesEveryCopyOfANeighbor"),
		newMutant(39, "a row that counts no bytes needs no third copy", "metadata/conversion.go",
			" && current.GetCopyCount(bucket) == clustermap.MinReplicaCount", "").
			setTest("internal/simulation", "TestThirdCopyDoesNotDependOnTheCountOfLiveBytes"),
		newMutant(22, "a conversion removes rows although their bucket had two copies during the scan", "metadata/conversion.go",
			"current.GetCopiesChangedAt() > done.MapVersion", "false").
			setTest("internal/simulation", "TestScanProvesNothingAfterAChangeOfTheCopyCount"),
		newMutant(22, "a conversion removes the rows of a bucket with two copies", "metadata/conversion.go",
			"current.GetCopyCount(group.Key.Bucket) == clustermap.MaxReplicaCount", "true").
			setTest("internal/simulation", "TestPointerThatFollowsTheScanOfAConversionStaysCounted"),
	)
}
