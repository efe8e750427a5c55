package mutants

func init() {
	const ownerTest = "TestOwnersRefuseRequestsThatWereAuthorizedBeforeARevocation"
	registerMutants(
		newMutant(30, "a revocation does not wait for the owners", "controller/handlers.go", "deleteAccessKey, waitsForOwners: true", "deleteAccessKey").
			setTest(simulationPackage, "TestAcknowledgedRevocationBindsEveryOwner"),
		newMutant(30, "an owner decides a revoked write", "metadata/write.go", "isRevoked(t.clusterMap, request)", "false").setTest(gatewayPackage, ownerTest),
		newMutant(30, "an owner answers a revoked read", "metadata/dispatch.go", "isRevoked(c.owner.Watcher.GetMap(), c.request)", "false").setTest(gatewayPackage, ownerTest),
		newMutant(30, "a patch group commits across a revocation", "metadata/patchgroup.go", "t.clusterMap.RevokedAt == g.clusterMap.RevokedAt", "true").
			setTest(gatewayPackage, "TestRevocationWhileAPatchedBodyIsStoredRefusesThePatch"),
	)
	const requestFile, grantTest = "gateway/api/request.go", "TestGrantBindsItsKeyUntilItIsRevoked"
	registerMutants(
		newMutant(30, "a write needs any grant on its bucket", requestFile, "&write.Caller, clustermap.PermitWrite", "&write.Caller, clustermap.PermitBucket"),
		newMutant(30, "a copy needs no permission on its source", requestFile, "write.Denial = denial", "_ = denial").setTest(simulationPackage, grantTest),
		newMutant(30, "a write carries no authorization", requestFile, " Authorization: r.principal.authorization,", ""),
		newMutant(30, "a read carries no authorization", requestFile, " Authorization: r.decision.authorization,", "").setTest(simulationPackage, grantTest),
		newMutant(30, "a gateway answers a revoked read of a bucket", requestFile, "return r.service.store.IsRevoked(", "return false && r.service.store.IsRevoked(").
			setTest(simulationPackage, grantTest),
		newMutant(30, "a permission on one key holds for the next", requestFile, " && decided.name == name", "").
			setTest("internal/gateway/api", "TestEveryOperationAuthorizesItself"),
		newMutant(15, "a denied retry does not get its outcome", requestFile, `if r.ID == "" ||`, "if true ||").setTest(simulationPackage, grantTest),
		newMutant(15, "outcomes of format 1 are ignored within their retry window", "gateway/format1.go", "g.options.RetryWindow+current.RequestAgeLimit", "0").
			setTest(gatewayPackage, "TestFormat1OutcomeIsFoundThroughoutTheRetryWindow"),
		newMutant(16, "a write carries no stamp of its arrival", requestFile, " ArrivedAt: max(r.ArrivedAt, 1),", "").
			setTest(simulationPackage, "TestAttemptInAPausedGatewayIsNotAppliedAgain"),
	)
}
