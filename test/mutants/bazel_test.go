package mutants

func init() {
	const cachePackage = "internal/gateway/reapi"
	registerMutants(
		newMutant(53, "every hit counts as in time", "metadata/collector/refresher.go", "hands != nil && writtenAt < (*hands)[bucket.ID]", "hands != nil && false").
			setTest(simulationPackage, "TestHitProtectsItsObjectUnlessItIsEvictable"),
		newMutant(53, "an evictable blob counts as present", "gateway/bazel/presence.go", "case !found.Version.IsEvictable:", "case true:").
			setTest(cachePackage, "TestHitNeedsBlobsThatOutlastTheNextEviction"),
		newMutant(53, "an expiring blob counts as present", "gateway/bazel/presence.go", "case lifetime > 0 &&", "case lifetime < 0 &&").
			setTest(cachePackage, "TestBlobIsMissingShortlyBeforeItExpires"),
		newMutant(53, "a lost blob counts as present", "gateway/bazel/presence.go", " || service.MayBeLost(found.Version)", "").
			setTest(cachePackage, "TestLostBlobIsMissing"),
		newMutant(53, "an absent tree is skipped", "gateway/bazel/completeness.go", "requiresPresence: true", "requiresPresence: false").
			setTest(cachePackage, "TestTreeThatArrivesDuringAReadIsAMiss"),
		newMutant(53, "an object with a lifetime is evictable only at the hand", "metadata/retention.go",
			"max(retention.EvictableBefore, retention.RefreshBefore)", "retention.RefreshBefore").
			setTest(simulationPackage, "TestObjectWithALifetimeIsEvictableLongBeforeItsEviction"),
		newMutant(53, "a hit needs no blob", "gateway/bazel/completeness.go", "len(missing) > 0", "len(missing) < 0").
			setTest(cachePackage, "TestHitNeedsBlobsThatOutlastTheNextEviction"),
	)
}
