package mutants

func init() {
	const tracker, migrations, upgradeTest = "platform/clusterversion/tracker.go", "node/datadir/migrations.go", "TestUpgradeUnderFaults"
	const transportTests = "internal/platform/rpc/tcp"
	registerMutants(
		newMutant(45, "a frame omits the sender's version", "platform/rpc/tcp/queue.go", "header.clusterVersion = q.transport.options.ClusterVersion.GetActive()", "").
			setTest(transportTests, "TestFramesOfOpenConnectionsCarryTheVersion"),
		newMutant(45, "a release handles frames of a later version", tracker, "if !t.options.Supported.Contains(version) {", "if false {").
			setTest(transportTests, "TestPreviousReleaseHandlesNoFrameOfTheNextVersion"),
		newMutant(45, "a version is used before the disk has recorded it", tracker,
			"	if err := t.saveVersion(version); err != nil {", "	t.active.Store(uint32(version))\n	if err := t.saveVersion(version); err != nil {").
			setTest(simulationPackage, upgradeTest),
		newMutant(45, "a map does not activate its version", "cluster/mapstore/watcher.go", "if err == nil && w.options.ActivateVersion != nil {", "if false {").
			setTest(simulationPackage, upgradeTest),
		newMutant(45, "a controller of the next release finalizes by itself", "controller/upgrade.go", "if t.writer.GetBase().Version == 0 {", "if true {").
			setTest(simulationPackage, upgradeTest),
		newMutant(45, "the map does not follow the controller's version", "controller/upgrade.go", "versions.GetActive(), ", "").
			setTest(simulationPackage, "TestVersionOfOneDiskFinalizesTheUpgrade"),
		newMutant(45, "the next release stores compact values before the finalization", "metadata/transaction.go",
			"IsActive(object.CompactVersion)", "GetSupported().Contains(object.CompactVersion)").setTest(simulationPackage, upgradeTest),
		newMutant(46, "a release opens a directory of a later format", migrations, "case i.FormatVersion > GetFormat(supported.Max):", "case false:").
			setTest(simulationPackage, upgradeTest),
		newMutant(46, "a raise of the format orders no migration", migrations, "i.MigratedFormat = i.FormatVersion", "").setTest(simulationPackage, upgradeTest),
		newMutant(46, "a migration is recorded before it runs", migrations, "		migration := table[index]\n",
			"		migration := table[index]\n		_ = updateIdentity(func(next *Identity) { next.MigratedFormat = migration.FormatVersion })\n").
			setTest(simulationPackage, upgradeTest),
	)
}
