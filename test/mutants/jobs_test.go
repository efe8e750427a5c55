package mutants

func init() {
	const roleFile, jobFile, sessionFile = "cluster/clustermap/role.go", "cluster/clustermap/job.go", "gateway/api/sessions.go"
	const roleTest, ownerTest = "TestRoleBindsItsJobsUntilTheyAreRevoked", "TestChangeOfARoleIsNotAcknowledgedWhileAnOwnerIsPaused"
	for _, m := range []mutant{
		newMutant(40, "a role inherits the credentials of its namesake", roleFile, "r.Issuer, r.Nonce)", "r.Issuer, 0)"),
		newMutant(40, "an update of a role is no revocation", roleFile, "d.recordRevocation(d.FindRole(role.Name) != nil)", ""),
		newMutant(40, "a job stays trusted after a change of its role", jobFile, "_, err := r.selectTrustedClaims(claims); err != nil", "_, err := r.selectTrustedClaims(claims); err != nil && false"),
		newMutant(40, "a claim keeps its slashes in a scope", "cluster/clustermap/scope.go", `strings.ReplaceAll(value, "/", "~")`, "value"),
		newMutant(40, "a cached session keeps the permissions of its first role", sessionFile, "if role != current.role {", "if current.role == nil {"),
		newMutant(40, "a request does not carry its job", sessionFile, ", Job: current.Job}", "}"),
		newMutant(15, "a refresh of credentials changes the scope of request IDs", sessionFile, "s.Job.GetName()", "s.id"),
		newMutant(15, "the jobs of a role share their request IDs", sessionFile, "s.Job.GetName()", `""`),
	} {
		registerMutants(m.setTest(simulationPackage, roleTest))
	}
	registerMutants(
		newMutant(40, "a change of a role does not wait for the owners", "controller/handlers.go", "updateRole, waitsForOwners: true", "updateRole").setTest(simulationPackage, ownerTest),
		newMutant(40, "the deletion of a role does not wait for the owners", "controller/handlers.go", "deleteRole, waitsForOwners: true", "deleteRole").setTest(simulationPackage, ownerTest),
		newMutant(40, "a session token needs no signature", "gateway/session/session.go", "!hmac.Equal(id, []byte(computeID(clusterSecret, token)))", "len(id) == 0").
			setTest("internal/gateway/api", "TestSessionNeedsItsTokenAndItsSecret"),
	)
	const contentFile, contentTest = "metadata/content.go", "TestContentRuleAdmitsOnlyTheRightBlob"
	registerMutants(
		newMutant(41, "an owner trusts a gateway that has not checked the bytes", contentFile, "content.ContentCheck != object.ContentMatches", "false").setTest(simulationPackage, contentTest),
		newMutant(41, "a completion needs no check", contentFile, " || w.Operation == metadatarpc.OperationCompleteUpload", "").setTest(simulationPackage, contentTest),
		newMutant(41, "a check holds for any parts", contentFile, "w.Details.CheckedParts != parts", "false").
			setTest(gatewayPackage, "TestPartThatIsReplacedDuringTheContentCheckIsCheckedAgain"),
		newMutant(41, "a blob from before the rule counts as checked", "metadata/identical.go", " && w.current.ContentCheck == object.ContentMatches", "").
			setTest(gatewayPackage, "TestBlobFromBeforeTheContentRuleIsCompared"),
	)
}
