package mutants

func init() {
	const pauseTest = "TestServerThatPausesBeforeItsWitnessesAnswerAcknowledgesNoLostCommit"
	registerMutants(
		newMutant(4, "no fence get follows the witnesses' round", "metadata/commitlog/witness.go", "append(l.unchecked, l.unwitnessed[:coveredCount]...)",
			"func(covered []Waiter) []Waiter { l.runtime.Go(func() { notifyWaiters(covered, nil) }); return l.unchecked }(slices.Clone(l.unwitnessed[:coveredCount]))").
			setTest(simulationPackage, pauseTest),
		newMutant(32, "no read follows the witnesses' round of a change", "controller/term.go",
			"_, _, err := mapstore.ReadHighestBallot(t.dependencies.Backend); err != nil", "err := error(nil); err != nil").setTest(simulationPackage, pauseTest),
	)
}
