package mutants

func newPatchMutant(name, search, replacement string) mutant {
	return newMutant(29, name, "metadata/patchgroup.go", search, replacement).setTest(gatewayPackage, "TestDecisions")
}

func init() {
	registerMutants(
		newPatchMutant("a queued retry is applied again", "member.original = originals[id];", "member.original = nil;"),
		newPatchMutant("a retry of the current version is applied again", "g.stored != nil && g.stored.Creator.ID == id", "false"),
		newPatchMutant("a retry of an earlier version is applied again", "found || !ready {", "false && (found || !ready) {"),
		newPatchMutant("only the last patch of a group has an outcome", "write.recordOutcome(member.outcome)", ""),
		newPatchMutant("a retry is answered before its group is committed", "g.shard.confirmRead(clustermap.HashKey(g.bucket, g.key), func(err error) {",
			"func(_ uint64, answer func(error)) { answer(nil) }(0, func(err error) {"),
		newPatchMutant("a patch ignores conditions and rules", "member.outcome.Status = write.checkConditions()", "member.outcome.Status = metadatarpc.StatusOK"),
		newPatchMutant("a group commits under changed rules", "slices.Equal(bucket.WriteRules, g.settings.WriteRules)", "bucket != nil"),
		newPatchMutant("a group commits into a condemned volume", " && t.acceptsPieces(g.version.Pieces, bucket.Limits.GetCopyCount())", ""),
		newPatchMutant("a group commits a request that is too old", "&& !hasExpiredStamp", "&& (true || hasExpiredStamp)"),
		newPatchMutant("a group's MD5 contradicts a refused If-Match", "contentTag.Matches(member.Conditions.IfMatch)", "false"),
		newMutant(29, "a cached document is used for another version", "metadata/patchdocument.go", "if d.version == id {", "if d.parsed != nil {").
			setTest(gatewayPackage, "TestDecisions"),
		newMutant(29, "the document of an abandoned group is used again", "metadata/patchdocument.go", "d.version = metadatarpc.VersionID{}", "").
			setTest(gatewayPackage, "TestDecisions"),
		newMutant(29, "an owner that is cut off from storage uses no relay", "storage/extent/client.go", "endpoint = endpoint.WithRelays(clustermap.ListRelays(watcher))", "").
			setTest(simulationPackage, "TestOwnerThatIsCutOffFromStorageAppliesPatches"),
		newMutant(29, "a refused patch keeps its first operations", "metadata/jsonpatch/document.go", "			undo()\n", "			_ = undo\n").
			setTest(gatewayPackage, "TestDecisions"),
	)
}
