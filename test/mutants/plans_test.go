package mutants

func init() {
	const plan, planTests, controllerTest = "cluster/clustermap/plan.go", "internal/cluster/clustermap", "TestControllerAppliesOnlyCurrentPlansOfThePlanner"
	registerMutants(
		newMutant(37, "a plan applies to any later map", plan, " || base.Version < plannedAt", "").
			setTest(simulationPackage, "TestSeparatePlannerUnderFaults"),
		newMutant(37, "a plan of another history applies", plan, "!d.base.Includes(base) || ", "").setTest(planTests, "TestStalePlanChangesNothing"),
		newMutant(37, "a volume keeps the planner's version", plan, "d.putVolume(volume)", "d.Volumes = d.Volumes.PutVolume(volume)").
			setTest(planTests, "TestPlanHasTheEffectOfItsTransitionsOnALaterMap"),
		newMutant(37, "a plan overwrites the rules of a bucket", plan, " && hasSameSettings(*listed, bucket)", "").
			setTest(planTests, "TestPlanOmitsABucketWhoseSettingsHaveChanged"),
		newMutant(37, "a new term forgets the changes of the last", "controller/term.go", "t.getMap() == nil || draft.IsStorageChanged()", "draft.IsStorageChanged()").
			setTest("internal/controller", controllerTest),
		newMutant(13, "a follower is recent whenever its source answers", "cluster/mapstore/following.go", "sentAt - reply.ReadAge", "sentAt").
			setTest("internal/cluster/mapstore", "TestFollowerIsNoMoreRecentThanItsSource"),
	)
}
