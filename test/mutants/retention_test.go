package mutants

import "slices"

const (
	ownerTests     = "internal/gateway"
	collectorTests = "internal/metadata/collector"
)

func init() {
	registerMutants(slices.Concat(listCutoffMutants(), listCoveredOutcomeMutants(), listMaximumMutants())...)
}

func listCutoffMutants() []mutant {
	const everyOperationTest = "TestCoveredObjectIsAbsentForEveryOperation"
	return []mutant{
		newMutant(20, "a condition sees a covered version", "metadata/retention.go", "if version != nil && isCovered(", "if false && isCovered(").
			setTest(ownerTests, everyOperationTest),
		newMutant(20, "a listing shows covered entries", "metadata/shard.go", "view.snapshot.SetCutoffs(s.owner.retention.getCutoffs(view.clusterMap))", "").
			setTest(ownerTests, everyOperationTest),
		newMutant(20, "a new version is dated by its request alone", "metadata/retention.go", "max(stamp, t.clusterMap.ClusterTime, o.Watcher.EstimateClusterTime())", "stamp").
			setTest(ownerTests, "TestWriteFromBeforeTheCutoffIsNotCovered"),
		newMutant(20, "a lookup reads the cutoffs after the entry", "metadata/dispatch.go", "checkHit(current, ", "checkHit(c.owner.Watcher.GetMap(), ").
			setTest("internal/metadata", "TestLookupAloneOrInABatchUsesTheCutoffsOfItsStart"),
		newMutant(20, "a queued refresh applies after the cutoff", "metadata/maintenance.go", " || isCovered(t.clusterMap, entry.Bucket, entry.Key, &current.Object)", "").
			setTest(ownerTests, "TestRefreshOutlivesTheCutoffOnlyIfItIsDecidedFirst"),
		newMutant(20, "a refresh applies to a later version", "metadata/maintenance.go", "if !isSameVersion(current, entry) || !isRefreshable", "if !isRefreshable").
			setTest(ownerTests, "TestRefreshOutlivesTheCutoffOnlyIfItIsDecidedFirst"),
		newMutant(20, "a partial merge drops a covered entry without a tombstone", "metadata/index/merge.go",
			"		r.updateEntry(item)\n", "		wasSet := item.kind == KindSet\n		if r.updateEntry(item); wasSet && item.kind == KindDelete {\n			continue\n		}\n").
			setTest("internal/metadata/index", "TestPartialMergeDoesNotRevealAnOlderVersion"),
		newMutant(20, "a group is removed after a merge that is not committed", "metadata/collectorscan.go", "err = target.commitCheckpoint(target.index, false, nil)", "err = nil").
			setTest(ownerTests, "TestCoveredEntriesDoNotReturnAfterTheirGroupIsRemoved"),
		newMutant(20, "a decision uses an entry that it read before a group was removed", "metadata/transaction.go", "t.discardStaleObject(indexKey)\n", "\n").
			setTest(ownerTests, "TestDelayedReadDoesNotReviveAnEntryOfARemovedGroup"),
		newMutant(20, "a longer lifetime lowers a cutoff", "metadata/collector/lifetimes.go", "max(groups[index].Cutoff, c.options", "max(0, c.options").
			setTest(collectorTests, "TestCutoffsFollowTheRulesAndNeverFall"),
		newMutant(20, "a plan for a limit that was removed raises a cutoff", "metadata/collector/lifetimes.go", " && planned.limits == bucket.Limits", "").
			setTest(collectorTests, "TestPlanForAnEarlierLimitEvictsNothing"),
		newMutant(20, "eviction aborts an upload that has a recent part", "metadata/idleuploads.go", "(parts.entries, isRecent)", "(parts.entries[:0], isRecent)").
			setTest(gatewayPackage, "TestPartAfterTheScanKeepsItsUploadFromEviction"),
		newMutant(20, "an overcount evicts a whole cache at once", "metadata/collector/eviction.go", "max(limitBytes, totalBytes-totalBytes/evictionStepDivisor)", "limitBytes").
			setTest(collectorTests, "TestEvictionProceedsInStepsAndKeepsTheMinimumAge"),
		newMutant(20, "eviction ignores the minimum age", "metadata/collector/eviction.go", "return min(first, o.", "return max(first, 0*o.").
			setTest(collectorTests, "TestEvictionProceedsInStepsAndKeepsTheMinimumAge"),
	}
}

func listCoveredOutcomeMutants() []mutant {
	const retryTest = "TestRetryOfEvictedCreateGetsItsFirstOutcome"
	return []mutant{
		newMutant(21, "a retry does not consult a covered version", "metadata/write.go",
			"	recorded, err := w.findRecordedOutcome()", "	w.current = t.hideCovered(request.Bucket, request.Key, w.current)\n	recorded, err := w.findRecordedOutcome()").
			setTest(ownerTests, retryTest),
		newMutant(21, "a write over a covered version loses its outcome", "metadata/accounting.go", "t.stageOutcome(version.Creator.ID, getCreatorOutcome(&version))", "").
			setTest(ownerTests, retryTest),
		newMutant(21, "a merge drops a covered entry within the retention", "metadata/index/expiry.go",
			"if isExpired && item.date < expireBefore {", "if isExpired && (item.kind == KindSet || item.date < expireBefore) {").
			setTest(ownerTests, retryTest),
	}
}

func listMaximumMutants() []mutant {
	return []mutant{
		newMutant(22, "a count of 0 drops a row", "metadata/usage/table.go", "return row.Newest < cutoff", "return row.Newest < cutoff || row.LiveBytes <= 0").
			setTest("internal/metadata/usage", "TestRowSurvivesAMiscount"),
		newMutant(22, "a count of 0 proves a volume empty", "metadata/collector/reporter.go",
			"_, hasRow := searchUsage(volumes, volume.ID); !hasRow", "index, hasRow := searchUsage(volumes, volume.ID); !hasRow || volumes[index].LiveBytes == 0").
			setTest(collectorTests, "TestRowWithoutLiveBytesKeepsItsVolume"),
		newMutant(22, "a replay that overlaps its checkpoint subtracts twice", "metadata/accounting.go", "firstUncounted = position\n", "firstUncounted = 0 * position\n").
			setTest(ownerTests, "TestReplayThatOverlapsItsCheckpointCountsOnce"),
		newMutant(22, "a cutoff over a part of a row's prefix drops the row", "metadata/usage/table.go", "GetCutoff(current, k.Bucket, k.Prefix)", `GetCutoff(current, k.Bucket, k.Prefix+"tmp/")`).
			setTest(ownerTests, "TestNarrowerRuleDoesNotDropTheRowOfAWiderOne"),
		newMutant(22, "a cutoff covers the parts of an upload", "metadata/usage/table.go", "	if k.IsUpload {", "	if false {").
			setTest(ownerTests, "TestNoCutoffCoversTheParts"),
		newMutant(22, "a shard without stored maxima proves that it has no pointers", "metadata/recount.go", "		if l.countedVersion != 0 {", "		if true {").
			setTest(ownerTests, "TestShardProvesNothingUntilItIsCounted"),
		newMutant(22, "a flush does not store its maxima", "metadata/usagetracker.go", "	l.storeChanges(shardIndex, s.owner.Watcher.GetMap())\n", "").
			setTest(ownerTests, "TestMaximaOfAFlushSurviveATakeover"),
		newMutant(22, "a part that was completed during a scan counts as relocated", "metadata/collector/relocator.go", `return entry.UploadID == ""`, "return true").
			setTest(collectorTests, "TestChangedPartLeavesItsVolumeUnproven"),
		newMutant(22, "an object counts as expired by the write time in a scan's snapshot", "metadata/collector/relocator.go",
			"r.Owner.ReadEntry(entry.Bucket, entry.Key); errors", "0, metadata.ErrEntryChanged; errors").
			setTest(collectorTests, "TestScanRelocatesObjectsThatAreCopiedOntoThemselvesWhileItRuns"),
	}
}
