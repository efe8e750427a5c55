package mutants

func init() {
	const eventLoopPackage, pauseTest, slowPutTest = "internal/platform/eventloop", "TestInputThatWaitsThroughAPauseKeepsItsArrivalTime", "TestSlowPutNeverOutlastsTheHistoryOfItsBucket"
	registerMutants(
		newMutant(16, "a request's age counts from when its gateway reads it", "object/operations.go", "min(c.ArrivedAt, current.ClusterTime)", "current.ClusterTime").
			setTest(gatewayPackage, "TestAgeCountsFromTheArrivalOfARequest"),
		newMutant(16, "a bucket operation's age counts from when it is sent", "controller/client/client.go", "caller.GetStamp(current)", "current.ClusterTime").
			setTest("internal/controller", "TestAgeOfABucketOperationCountsFromItsArrival"),
		newMutant(16, "the wait in the accept backlog does not count", "platform/eventloop/arrival.go", "c.loop.completePollCount > c.arrival.watchedAtCount && ", "").setTest(eventLoopPackage, pauseTest),
		newMutant(16, "a full poll counts as complete", "platform/eventloop/loop.go", "len(events) < maxEventsPerPoll", "true").setTest(eventLoopPackage, pauseTest),
		newMutant(16, "a deleted bucket's ID ends before its outcomes", "cluster/clustermap/buckethistory.go", "return m.RequestAgeLimit", "return 0").
			setTest(gatewayPackage, slowPutTest),
		newMutant(16, "a gateway trusts its list of deleted buckets for a request of any age", "gateway/predecessors.go", "g.watcher.GetMap().IsStampExpired(write.Stamp)", "false").
			setTest(gatewayPackage, slowPutTest),
		newMutant(28, "a copy onto itself takes the MD5 as its ETag", "metadata/write.go", "w.Object.Parts = w.current.ETag, w.current.ContentDigest, nil", "w.Object.Parts = w.Object.ETag, w.Object.ContentDigest, nil").
			setTest(gatewayPackage, "TestDecisions"),
		newMutant(30, "a copy commits after its source was revoked", "metadata/revocation.go", "isSourceRevoked(current, request.Write)", "false").
			setTest(gatewayPackage, "TestCopyIsRefusedIfItsSourceIsRevokedAfterTheRead"),
		newMutant(2, "a write makes a version of lost pieces", "metadata/lostpieces.go", "return values.lossErr", "return nil").
			setTest(gatewayPackage, "TestNoWriteIsAcknowledgedOnLostBytes"),
		newMutant(15, "a denied write is applied", "gateway/commit.go", "if write.denial != nil {", "if false {").setTest(gatewayPackage, "TestDeniedWriteOnlyGetsAnEarlierOutcome"),
		newMutant(15, "the refusal for an absent bucket is not recorded", "gateway/absentbucket.go", "!write.mayBeRetry", "true").
			setTest(gatewayPackage, "TestRefusalForAnAbsentBucketIsAnOutcome"),
		newMutant(15, "an owner answers a query with an older map than its sender", "metadata/write.go", " || needsNewerMap(t.clusterMap, request)", "").
			setTest(gatewayPackage, "TestPlaceholderRecordsNothingAfterAQueryHasPassedIt"),
		newMutant(15, "a batch of queries hides an outcome", "metadata/querybatch.go", "isInconclusive.Store(true)", "isInconclusive.Store(false)").
			setTest(gatewayPackage, "TestRetryFindsItsOutcomeInAnyOfManyPredecessors"),
		newMutant(15, "a placeholder accepts refusals beside a bucket", "cluster/clustermap/placeholder.go", "placeholderCode || m.FindBucketByName(name) != nil", "placeholderCode").
			setTest(gatewayPackage, "TestPlaceholderRecordsNothingAfterAQueryHasPassedIt"),
	)
}
