package mutants

func init() {
	registerMutants(
		newMutant(5, "a request gets the reply to the first request of its batch", "metadata/client/batch.go",
			"call.receiver.HandleResult(replies[index], nil)", "call.receiver.HandleResult(replies[0], nil)"),
		newMutant(15, "a put in a batch does not consult a deleted bucket", "gateway/put.go", "!errors.Is(err, errReadyToSend)", "errors.Is(err, nil)").
			setTest(gatewayPackage, "TestOutcomesOutlastTheirBucket"),
		newMutant(17, "a body gets a pointer although its SHA-256 is wrong", "storage/extent/writegroup.go", "verifyErr != nil", "false").
			setTest("internal/storage/extent", "TestBodyThatFailsItsVerificationGetsNoPointer"),
	)
}
