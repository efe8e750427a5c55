package mutants

import "slices"

func init() {
	registerMutants(slices.Concat(listBackendMutants(), listLogMutants(), listOwnershipMutants(), listIndexMutants(), listOutcomeMutants(), listDataMutants())...)
}

func newMutant(rule int, name, file, search, replacement string) mutant {
	return mutant{rule: rule, name: name, edits: []edit{{file, search, replacement}}}
}

func (m mutant) addEdit(file, search, replacement string) mutant {
	m.edits = append(m.edits, edit{file, search, replacement})
	return m
}

func (m mutant) setTest(testPackage, testName string) mutant {
	m.testPackage, m.testName = testPackage, testName
	return m
}

func listBackendMutants() []mutant {
	return []mutant{
		newMutant(1, "a retried batch has a new header", "metadata/commitlog/commit.go",
			"return l.store.Put(l.partition, key, value)",
			"batchHeader.Committed = l.committed; _ = value; return l.store.Put(l.partition, key, encodeBatch(batchHeader, closed.records))"),
	}
}

func listLogMutants() []mutant {
	return []mutant{
		newMutant(4, "a fence get commits batches that were put after it started", "metadata/commitlog/commit.go",
			"l.committed, l.committedReplayStart = coveredPrefix, coveredReplayStart",
			"_, _ = coveredPrefix, coveredReplayStart; l.committed, l.committedReplayStart = l.writtenPrefix, l.writtenReplayStart; waiters, l.unchecked = append(waiters, l.unchecked...), nil").
			setTest("internal/metadata/commitlog", "TestReadNeedsFenceGetThatStartedAfterIt"),
		newMutant(4, "a batch commits before the earlier ones are put", "metadata/commitlog/commit.go",
			"	l.putCount--\n", "	l.putCount--\n	l.unchecked, written.waiters = append(l.unchecked, written.waiters...), nil\n").
			setTest("internal/metadata/commitlog", "TestBatchWaitsForEarlierBatches"),
		newMutant(5, "a read needs no fence get", "metadata/commitlog/log.go",
			"	l.unchecked = append(l.unchecked, waiter)\n",
			"	if sequence <= l.committed { l.statistics.WaiterCount--; l.runtime.Go(func() { waiter(nil) }); return }\n	l.unchecked = append(l.unchecked, waiter)\n").
			setTest("internal/metadata/commitlog", "TestReadNeedsFenceGetThatStartedAfterIt"),
		newMutant(5, "a read does not wait for the commit of what it saw", "metadata/commitlog/log.go",
			"if sequence > l.released {", "if false {"),
		newMutant(6, "an incarnation ignores its fence", "metadata/commitlog/commit.go", "return succeeded && !fenced", "_ = fenced; return succeeded").
			setTest("internal/metadata/commitlog", "TestPutThatLandsAfterSealIsNotAcknowledged"),
		newMutant(6, "a fence is deleted with its log", "metadata/commitlog/garbage.go", `Name: name}, batchPrefix, "")`, `Name: name}, "", "")`),
		newMutant(7, "truncation ignores the checkpoints", "metadata/commitlog/garbage.go", "limit := l.committedReplayStart", "limit := l.committed"),
		newMutant(7, "a sweep deletes the first batch that a replay needs", "metadata/commitlog/garbage.go", "batchPrefix, getBatchKey(next))", "batchPrefix, getBatchKey(next+1))").
			setTest("internal/metadata/commitlog", "TestSweepDeletesOnlyTruncatedBatches"),
		newMutant(7, "replay starts after the flush", "metadata/checkpoint.go",
			"	checkpoint := clustermap.Checkpoint{", "	replayStart = max(replayStart, log.GetOpenSequence())\n	checkpoint := clustermap.Checkpoint{"),
		newMutant(7, "a first checkpoint lowers replay_start", "metadata/commitlog/log.go",
			"checkpoint.ReplayStart = max(checkpoint.ReplayStart, l.getOpenSequence())", "").
			setTest("internal/metadata/commitlog", "TestFirstCheckpointNeedsNoTruncatedBatch"),
		newMutant(9, "a seal puts the fence last", "metadata/commitlog/seal.go",
			"	if err := s.store.Put(getPartition(s.incarnation), fenceKey, envelope.Wrap(formatVersion)); err != nil {\n		return SealResult{}, err\n	}\n",
			"	defer func() { for s.store.Put(getPartition(s.incarnation), fenceKey, envelope.Wrap(formatVersion)) != nil {} }()\n").
			setTest("internal/metadata/commitlog", "TestSealPutsWalkedBatchesAgain"),
		newMutant(9, "a seal does not put the tail again", "metadata/commitlog/seal.go",
			"return store.Put(partition, getBatchKey(committed+uint64(index)+1), tail[index])", "return nil").
			setTest("internal/metadata/commitlog", "TestSealPutsWalkedBatchesAgain"),
		newMutant(9, "a seal does not walk past committed", "metadata/commitlog/seal.go", "if !isFound[index] {", "if !isFound[index] || true {"),
		newMutant(10, "an open replays no decisions", "metadata/handoff.go", "target.open(state.Manifest, state.Segments, remainingLogs, indexSlots)", "target.open(state.Manifest, nil, remainingLogs, indexSlots)"),
	}
}

func listOwnershipMutants() []mutant {
	return []mutant{
		newMutant(8, "a shard moves when its release is requested", "cluster/clustermap/balance.go",
			"d.editShard(ShardID(index)).Releasing = true",
			"*d.editShard(ShardID(index)) = Shard{Epoch: d.Version, Source: Source{Kind: SourceManifest}}"),
		newMutant(9, "a sealed log becomes the source without a checkpoint", "cluster/clustermap/ownership.go", "if inLog {", "if inLog || true {"),
		newMutant(10, "a sealed log is deleted while it is a source", "controller/term.go", "if current.NeedsSealedLog(incarnation) {", "if false {"),
		newMutant(7, "a log from which a source inherits is retired", "cluster/clustermap/lookup.go", ") >= sealedAt", ") == sealedAt").
			setTest("internal/cluster/clustermap", "TestShardThatCannotOpenKeepsOnlyTheLogsUpToItsSource"),
		newMutant(10, "a checkpoint omits the sealed logs that it inherits from", "metadata/checkpoint.go", "Inherited: inherited}", "Inherited: nil}").
			setTest("internal/metadata", "TestSuccessorsServeWithoutAFlush"),
		newMutant(7, "a sealed log is retired before the flush that replaces it", "metadata/owner.go", "if held.needsSealedLogs.Load() {", "if false {").
			setTest("internal/metadata", "TestSuccessorsServeWithoutAFlush"),
		newMutant(10, "an owner serves before its checkpoint is committed", "metadata/handoff.go",
			"	log := s.owner.log\n", "	log := s.owner.log\n	s.checkpointLock.Acquire(1, sched.Forever)\n"+
				"	s.owner.Endpoint.Runtime.Go(func() { _ = s.commitCheckpoint(opened, false, nil); s.checkpointLock.Release(1) })\n	if true {\n		return nil\n	}\n"),
		newMutant(11, "a shard admits requests during its final flush", "metadata/handoff.go", "		s.setState(stateReleasing)\n", ""),
		newMutant(11, "a release report of another epoch is accepted", "cluster/clustermap/ownership.go",
			"		if isCurrent(checkpoint) {\n			unapplied.Released", "		if true {\n			unapplied.Released"),
		newMutant(12, "a proposal commits without a list of ballots", "cluster/mapstore/writer.go", "if highest != w.ballot {", "if highest != w.ballot && false {"),
		newMutant(12, "a candidate adopts the published map instead of the highest proposal", "cluster/mapstore/writer.go",
			"	if proposal != \"\" {\n", "	if w.current.Version > 0 {\n		return nil\n	}\n	if proposal != \"\" {\n"),
		newMutant(13, "a process goes back to a lower map version", "cluster/mapstore/watcher.go", "w.storeMap(newer, ", "w.storeMap(loaded, ").
			setTest("internal/cluster/mapstore", "TestReadThatAPushOvertakesLowersNoVersion"),
		newMutant(13, "a stale map proves that a bucket is absent", "gateway/gateway.go",
			"			return bucket, nil\n		}\n", "			return bucket, nil\n		}\n		return nil, object.ErrNoSuchBucket\n"),
		newMutant(13, "a gateway reads maps only from the backend", "cluster/mapstore/relay.go", "if current == nil || len(current.Members) == 0 {", "if true {").
			setTest(simulationPackage, "TestGatewayFollowsMapsThroughMetadataServers"),
		newMutant(13, "a gateway trusts an access key from a map of any age", "gateway/access.go", "if g.watcher.IsRecent()", "if g.watcher.GetMap() != nil").
			setTest("internal/simulation", "TestStaleGatewayAcceptsNoDeletedAccessKey"),
		newMutant(13, "a write rule is acknowledged before the owners have it", "controller/changes.go", "if handler.waitsForOwners && ", "if false && handler.waitsForOwners && "),
	}
}

func listIndexMutants() []mutant {
	return []mutant{
		newMutant(14, "an owner deletes keys of a higher epoch", "metadata/index/garbage.go", "case epoch > x.epoch || referenced[name]:", "case epoch == 0 || referenced[name]:").
			setTest("internal/metadata/index", "TestStaleOwnerKeepsKeysOfHigherEpoch"),
		newMutant(14, "the committed checkpoint protects nothing", "metadata/index/garbage.go",
			"for _, manifest := range x.inventory.manifests {", "for _, manifest := range x.inventory.manifests[len(x.inventory.manifests)-1:] {").
			setTest("internal/metadata/index", "TestCommittedAndLaterManifestsAreKept"),
		newMutant(14, "unfinished runs are collected", "metadata/index/garbage.go", "for _, name := range x.inventory.unfinished {", "for _, name := range x.inventory.unfinished[:0] {"),
	}
}

func listOutcomeMutants() []mutant {
	return []mutant{
		newMutant(15, "refusals are not recorded", "metadata/write.go",
			"return w.recordOutcome(metadatarpc.Outcome{Status: status})", "if status != metadatarpc.StatusOK { return metadatarpc.Outcome{Status: status} }; return w.recordOutcome(metadatarpc.Outcome{Status: status})"),
		newMutant(15, "fingerprints are not compared", "metadata/write.go", "case recorded.Fingerprint != w.Object.Creator.Fingerprint:", "case false:"),
		newMutant(15, "a copy is refused before its outcome is consulted", "gateway/copy.go", "if !refused {", "if !refused || true {"),
		newMutant(16, "an overwrite drops the displaced outcome", "metadata/version.go", "w.stageOutcome(w.current.Creator.ID, getCreatorOutcome(w.current))", ""),
		newMutant(16, "outcomes expire at the next merge", "metadata/checkpoint.go", "shardIndex.Flush(latest.ClusterTime, throttle)", "shardIndex.Flush(latest.ClusterTime-1<<40, throttle)"),
		newMutant(16, "an object's outcome has no slack for steps of cluster time", "metadata/checkpoint.go", " - o.getAgeLimit(current)/16", "").
			setTest("internal/gateway", "TestLatestRetryFindsItsOutcome"),
		newMutant(16, "a bucket's outcome has no slack for steps of cluster time", "controller/changes.go", " - e.options.getMaxTimeAdvance()", "").
			setTest("internal/controller", "TestLatestRetryOfABucketOperationNeverAppliesTwice"),
		newMutant(16, "an owner accepts any stamp", "metadata/write.go", "return stamp.Add(", "return false && stamp.Add(").
			setTest("internal/gateway", "TestRequestOlderThanMarginIsRefused"),
		newMutant(16, "cluster time follows the wall clock", "controller/term.go",
			"draft.ClusterTime.Add(min(now-t.clusterTimeAt, t.options.getMaxTimeAdvance()))", "max(draft.ClusterTime, clustermap.ClusterTime(t.runtime.GetWallTime().UnixMilli()-1_800_000_000_000))").
			setTest("internal/controller", "TestClusterTimeNeverOutrunsRealTime"),
	}
}

func listDataMutants() []mutant {
	return []mutant{
		newMutant(17, "a gateway erases a body after an unknown outcome", "gateway/commit.go",
			"		reply, err := g.sendWrite(write)\n",
			"		reply, err := g.sendWrite(write)\n		if err != nil { g.data.(interface{ Erase([]object.Piece) }).Erase(write.Object.Pieces) }\n").
			addEdit("storage/extent/upload.go", "// sendAttempt must be called without a.mutex.", `func (c *Client) Erase(pieces []object.Piece) {
	for _, piece := range pieces {
		address := record.Address{Volume: piece.Volume, Extent: piece.Extent, Index: piece.Offset / record.PayloadSize}
		zeros := buffer.Wrap(make([]byte, record.Size))
		record.PutChecksums(zeros.Bytes, address)
		if volume := c.appender.watcher.GetMap().FindVolume(piece.Volume); volume != nil {
			for _, name := range volume.ListServers() {
				_, _ = storagerpc.Append.Call(c.appender.endpoint, rpc.Peer{Name: name, Address: name}, time.Second, &storagerpc.AppendRequest{Attachment: rpc.Attachment{Data: zeros}, Address: address})
			}
		}
	}
}
//`).
			setTest(simulationPackage, "TestBodySurvivesAnUnknownOutcome"),
		newMutant(18, "a restarted storage server trusts its disk", "storage/table.go", "firstNewVolumeID = self.FirstVolumeID", "firstNewVolumeID = 0").
			setTest("internal/storage", "TestRestartSealsBothReplicasAndCatchesUp"),
		newMutant(18, "a replica that has not caught up is a copy source", "storage/catchup.go", "reply.CaughtUp && len(unfetched.", "len(unfetched.").
			setTest("internal/storage", "TestReplicaIsNoSourceUntilCaughtUp"),
		newMutant(18, "a seal does not wait for appends in progress", "storage/catchup.go", "v.loadState != loaded || v.pendingAppendCount > 0", "v.loadState != loaded").
			setTest("internal/storage", "TestSealWaitsForAppendsInProgress"),
		newMutant(18, "a replica accepts appends after its partner has sealed it", "storage/catchup.go", "		v.stopAppends()\n", "").
			setTest("internal/storage", "TestRestartSealsBothReplicasAndCatchesUp"),
		newMutant(18, "one synced copy acknowledges an append", "storage/extent/transfer.go", "!a.hasFailed && a.findPendingCall() == nil", "!a.hasFailed"),
		newMutant(19, "an owner accepts pointers into a condemned volume", "metadata/write.go",
			"volume == nil || volume.State == clustermap.VolumeCondemned", "volume == nil").
			setTest("internal/gateway", "TestBodyInCondemnedVolumeIsUploadedAgain"),
		newMutant(19, "a count from before the condemnation deletes a volume", "metadata/collector/confirmations.go", "volume.ChangedAt <= shard.MapVersion && ", "").
			setTest("internal/metadata/collector", "TestCountFromBeforeTheCondemnationConfirmsNothing"),
		newMutant(19, "one shard's confirmation deletes a volume", "metadata/collector/confirmations.go", "} else if !slices.Contains(c.isConfirmed[id], false) {", "} else if slices.Contains(c.isConfirmed[id], true) {").
			setTest("internal/metadata/collector", "TestRemovalWaitsForEveryShard"),
		newMutant(19, "a shard with a row of a volume confirms it", "metadata/collector/confirmations.go", "; !isCleared {", "; !isCleared && false {").
			setTest("internal/metadata/collector", "TestUnreadablePieceKeepsOnlyItsVolume"),
		newMutant(19, "a report discards the confirmations of other shards", "metadata/collector/confirmations.go", "if c.isConfirmed[volume.ID] == nil {", "if true {").
			setTest("internal/metadata/collector", "TestVolumeIsCollectedAlthoughSomeShardIsAlwaysMoving"),
		newMutant(19, "a relocation replaces any version's pointer", "metadata/maintenance.go",
			"position := slices.Index(pieces, move.Old)", "position := 0").
			setTest("internal/gateway", "TestReaderFollowsRelocation"),
		newMutant(19, "a reader continues in another version", "gateway/read.go",
			"case metadatarpc.GetVersionID(current) != metadatarpc.GetVersionID(r.version):", "case metadatarpc.GetVersionID(current) != metadatarpc.GetVersionID(current):").
			setTest("internal/gateway", "TestReaderFollowsRelocation"),
		newMutant(30, "a download ignores a revocation", "gateway/read.go", "if r.authorization.MapVersion == 0 {", "if true {").
			setTest("internal/gateway", "TestRevocationEndsDownloadsInProgress"),
		newMutant(30, "a body may end after an expiry", "gateway/commit.go", "if write.receivesBody && ", "if false && ").
			setTest("internal/gateway", "TestPutWhoseBodyEndsAfterTheExpiryOnlyQueriesItsOutcome"),
		newMutant(30, "a request ignores a change of its expiry", "gateway/access.go", "current.MayRevoke(authorization) && ", "false && ").
			setTest("internal/gateway", "TestPutUsesTheExpiryThatItsAccessKeyHasAfterTheBody"),
		newMutant(19, "a reader does not follow a relocation", "gateway/read.go", "case slices.Equal(current.Pieces, r.version.Pieces):", "case slices.Equal(current.Pieces, current.Pieces):").
			setTest("internal/gateway", "TestReaderFollowsRelocation"),
		newMutant(19, "expiry deletes any version", "metadata/maintenance.go",
			" || !isSameVersion(current, entry) {", " {").
			setTest("internal/gateway", "TestExpiryLeavesRefreshedVersion"),
		newMutant(19, "a condemned bucket accepts writes", "metadata/write.go", "bucket != nil && !bucket.Condemned", "bucket != nil"),
	}
}
