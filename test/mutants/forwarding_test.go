package mutants

func init() {
	const extentTests, syncTest = "internal/storage/extent", "TestForwardedWriteNeedsTheSyncOfEachReplica"
	registerMutants(
		newMutant(18, "a forwarder replies after its own sync", "storage/forward.go",
			"	p.recordResult(&p.results[0], reply, nil)", "	p.pendingCount.Store(1)\n	p.results[1].Reply, p.results[2].Reply = reply, reply\n"+
				"	p.recordResult(&p.results[0], reply, nil)").setTest(extentTests, syncTest),
		newMutant(18, "the forwarder's result stands for its successors", "storage/extent/forwarding.go",
			"results[index].Reply, results[index].GetError()", "results[index*0].Reply, results[0].GetError()").
			setTest(simulationPackage, "TestForwardedAppendsUnderFaults"),
		newMutant(45, "an append is forwarded before the finalization", "storage/extent/forwarding.go",
			"IsActive(storagerpc.ForwardingVersion)", "GetSupported().Contains(storagerpc.ForwardingVersion)").
			setTest(extentTests, "TestAppendIsForwardedOnlyFromItsClusterVersion"),
	)
}
