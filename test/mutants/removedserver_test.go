package mutants

func init() {
	registerMutants(
		newMutant(32, "a removed server discards a rolled-back disk that has replicas", "controller/client/storage.go", " && !r.process.Server.MayHoldReplicas()", "").
			setTest("internal/controller", "TestRestoredDisksOfDrainedServersWaitUnchanged"),
	)
}
