package mutants

func init() {
	const cachePackage = "internal/gateway/reapi"
	registerMutants(
		newMutant(53, "every hit counts as in time", "metadata/collector/refresher.go", "hands != nil && writtenAt < (*hands)[bucket.ID]", "hands != nil && false").
			setTest(simulationPackage, "TestHitProtectsItsObjectUnlessItIsEvictable"),
		newMutant(53, "an evictable blob counts as present", "gateway/bazel/presence.go", "&& lookup.Version.IsEvictable", "&& false").
			setTest(cachePackage, "TestHitNeedsBlobsThatOutlastTheNextEviction"),
		newMutant(53, "an expiring blob counts as present", "gateway/bazel/presence.go", " || c.isExpiring(lookup)", "").
			setTest(cachePackage, "TestBlobIsMissingShortlyBeforeItExpires"),
		newMutant(53, "a hit needs no blob", "gateway/bazel/actions.go", "len(missing) > 0 ||", "len(missing) < 0 ||").
			setTest(cachePackage, "TestHitNeedsBlobsThatOutlastTheNextEviction"),
	)
}
