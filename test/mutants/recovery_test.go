package mutants

func init() {
	const (
		plan    = "backend/recovery/plan.go"
		rewrite = "backend/replication/rewrite.go"
	)
	register := func(testName string, m mutant) { registerMutants(m.setTest("internal/backend", testName)) }

	register("TestMergedDisksThatLackAWriteAreRefusedUntilARecovery", newMutant(32, "a recovery is applied at every start", rewrite,
		"stored.Version >= recovery.Layout.Version", "false"))
	register("TestRecoveredServersWaitForEveryDiskOfThePlan", newMutant(32, "an empty disk replaces a source of a recovery", rewrite,
		"return !membership.HasCaughtUp && slices", "return false && slices"))
	register("TestRecoveryIncludesASourceThatServesNoSlot", newMutant(32, "a recovery omits the source of a switch", plan,
		"(epoch <= importedEpoch || isFormat5)", "(true || epoch <= importedEpoch || isFormat5)"))
	register("TestRecoveryKeepsTheKeysOfServersThatHaveReplacedAllOthers", newMutant(32, "a recovery follows a stale layout", plan,
		"disk.Layout.Version > newest.Version", "disk.Layout.Version < newest.Version"))
	register("TestRecoveryNeedsEveryServerOfTheNewestLayout", newMutant(32, "a recovery omits a server that has slots", plan,
		"newest.CountSlots(index) > 0 &&", "newest.CountSlots(index) < 0 &&"))
	register("TestRecoveryRefusesDisksOfTwoHistories", newMutant(32, "a recovery merges two histories", plan, "&& report.HasDivergedFrom(peer)", "&& false"))
	register("TestMergeIsApprovedForOneCatchUp", newMutant(24, "two empty disks merge without an operator", "backend/replication/catchup.go",
		"r.isMergeApproved.Load() && hasUsedDisk", "hasUsedDisk"))
}
