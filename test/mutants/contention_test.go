package mutants

func init() {
	registerMutants(
		newMutant(15, "a gateway refuses a replace that it takes for stale", "gateway/replace.go",
			"		write.omitBody(input.Size, errConditionHolds)\n", "		if predicted.isStale { return outcome, object.ErrPreconditionFailed }\n").
			setTest(gatewayPackage, "TestLosersOfARaceStoreNoBody"),
		newMutant(15, "a gateway refuses a large write after its own read", "gateway/replace.go",
			"	return drainBody(body)\n", "	return write.Details.Status.GetError()\n").
			setTest(gatewayPackage, "TestLargeBodyWithAFalseConditionIsNotStored"),
	)
}
