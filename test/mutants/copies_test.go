package mutants

func init() {
	registerMutants(
		newMutant(39, "a slow server costs a body its third copy", "storage/extent/placement.go",
			" && (allowsFallback || candidate.bestRank != rankFallback)", " && (allowsFallback || true)").
			setTest("internal/storage/extent", "TestBodyGetsThreeCopiesWhileThreeServersWork"),
	)
}
