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
}
