package mutants

func init() {
	const testPackage, plan = "internal/node/restore", "node/restore/plan.go"
	registerMutants(
		newMutant(32, "two restores give one cluster ID", plan, "rand.Text()[:randomSuffixLength]", `("AAAAAAAAAA" + rand.Text())[:randomSuffixLength]`).
			setTest(testPackage, "TestClusterIDStaysValidAcrossRestores"),
		newMutant(32, "a restore mixes two backups", "node/restore/backup.go", "if count > 1 {", "if false {").
			setTest(testPackage, "TestPlanRefusesDirectoriesOfDifferentOrigins"),
		newMutant(32, "a directory that missed the restore gets its cluster ID", plan, `isOneBackup && found.BackupID != ""`, "(isOneBackup || true)").
			setTest(testPackage, "TestAbsentDirectoryJoinsOnlyIfItIsFromTheBackup"),
		newMutant(32, "a node starts on a directory between two cluster IDs", "node/datadir/datadir.go", "case lastStamp != nil &&", "case false &&").
			setTest(testPackage, "TestInterruptedApplyIsRepeatedWithTheSameOrANewPlan"),
	)
}
