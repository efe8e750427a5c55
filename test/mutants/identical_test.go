package mutants

func init() {
	const file, scriptTest = "metadata/identical.go", "TestDecisions"
	registerMutants(
		newMutant(31, "equal MD5s count as equal bytes", "gateway/identical.go", "!bytes.Equal(leftBytes, rightBytes)", "!bytes.Equal(leftBytes, leftBytes)"),
		newMutant(31, "a comparison holds for any version", file, "w.Details.ComparedVersion == metadatarpc.GetVersionID(w.current)", "true").setTest(gatewayPackage, scriptTest),
		newMutant(31, "an identical put keeps the earlier copies", file, "= content.Pieces, max(", "= version.Pieces, max(").setTest(gatewayPackage, scriptTest),
		newMutant(31, "an identical put records no outcome", file, "return w.recordOutcome(", "return (").setTest(gatewayPackage, scriptTest),
		newMutant(31, "a comparison holds for any parts", file, " || w.Details.ComparedParts != parts", "").setTest(gatewayPackage, scriptTest),
		newMutant(31, "a completion is identical without a comparison", "metadata/multipart.go",
			"w.getComparison(w.prefetched.assembly.partsDigest)", "metadatarpc.StatusOK"),
	)
}
