package mutants

func init() {
	const testName = "TestPipelinedWritesGetTheAnswersOfSerialExecution"
	registerMutants(
		newMutant(34, "an owner decides a pipelined write before its predecessor", "metadata/pipelining.go",
			"position != nil && !t.shard.pipelines.isInTurn(position) {", "position != nil && !t.shard.pipelines.isInTurn(position) && false {").
			setTest(simulationPackage, testName),
		newMutant(34, "a status that decides nothing settles a pipelined write", "metadata/pipelining.go",
			"outcome.Status.IsFinal() && request", "outcome.Status != 0 && request").
			setTest(gatewayPackage, "TestPipelinedWriteWaitsForAPredecessorThatNeedsItsBody"),
		newMutant(34, "a gateway reads the key of a large pipelined write before the earlier ones are decided", "gateway/write.go",
			" && write.turn == nil:", ":").
			setTest(gatewayPackage, "TestLargePipelinedWriteSeesItsPredecessor"),
		newMutant(34, "a gateway sends a pipelined write as the first before the earlier ones have answers", "gateway/pipelining.go",
			"write.Position.IsSpeculative = progress != pipeline.AllFinished;", "write.Position.IsSpeculative = false;").
			setTest(simulationPackage, testName),
	)
}
