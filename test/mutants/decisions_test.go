package mutants

const gatewayPackage = "internal/gateway"

func init() {
	registerMutants(
		newMutant(15, "a retry does not consult a deleted bucket", "gateway/commit.go", "write.deletedBuckets = bucket.Predecessors", "_ = bucket").
			setTest(gatewayPackage, "TestOutcomesOutlastTheirBucket"),
		newMutant(15, "a retry does not consult a bucket that is deleted while it waits", "gateway/commit.go", "g.rebindWrite(write, bucket.ID)", "write.request.Bucket = bucket.ID").
			setTest(gatewayPackage, "TestRetryThatSpansABucketDeletionGetsItsOutcome"),
		newMutant(28, "a replace revives a displaced ETag", "metadata/version.go", "isReplace && value != nil ||", "false ||").
			setTest(gatewayPackage, "TestReplaceGetsPlainETagUnlessItIsRecent"),
		newMutant(28, "a delete does not record its displaced ETag", "metadata/write.go", "w.stageDisplacedETag(w.bucket.ID, w.key, w.current)", "").
			setTest(gatewayPackage, "TestReplaceGetsPlainETagUnlessItIsRecent"),
		newMutant(28, "other bytes keep the current ETag", "metadata/version.go", " || content.ContentDigest.DiffersFrom(w.current.ContentDigest)", "").
			setTest(gatewayPackage, "TestStaleIfMatchFailsAgainstOtherBytesWithTheSameMD5"),
		newMutant(28, "a displaced ETag has no digest", "metadata/version.go", "if version.ContentDigest.IsKnown() {", "if false {").
			setTest(gatewayPackage, "TestStaleIfMatchFailsAgainstOtherBytesWithTheSameMD5"),
		newMutant(28, "a put ignores the ETags of a deleted bucket", "gateway/predecessors.go", "search = metadatarpc.ETagSearchRepeated", "_ = reply").
			setTest(gatewayPackage, "TestReplaceRepeatsNoRecentETagOfADeletedBucket"),
		newMutant(28, "a patch ignores the ETags of a deleted bucket", "metadata/version.go", "len(w.bucket.Predecessors) > 0 &&", "false &&").
			setTest(gatewayPackage, "TestPatchAndCompletionRepeatNoRecentETagOfADeletedBucket"),
		newMutant(28, "a copy onto itself commits against any version", "metadata/write.go", "metadatarpc.GetVersionID(w.current) != w.Details.SourceVersion", "false").
			setTest(gatewayPackage, "TestCopyOntoItselfNeverUndoesAWrite"),
	)
}
