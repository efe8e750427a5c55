package mutants

func init() {
	const admissionTest = "TestBackendServerStartsOnlyWithinItsCreation"
	registerMutants(
		newMutant(16, "a raised age limit admits requests that were too old", "cluster/clustermap/agelimit.go", " || stamp < m.MinStamp", "").
			setTest("internal/gateway", "TestRaisedAgeLimitAdmitsNoRetryWhoseOutcomeHasExpired"),
		newMutant(23, "a process executes the calls for another node", "platform/rpc/tcp/handshake.go", "case found.nodeName == expected.nodeName, ", "case true, ").
			setTest("internal/platform/rpc/tcp", "TestProcessAtReusedAddressExecutesNoCall"),
		newMutant(23, "a storage process acts on a map that lists another", "storage/table.go", "self.BootID == t.bootID", "(t.clusterMap != nil || self.BootID == t.bootID)").
			setTest("internal/storage", "TestSupersededProcessAcceptsNoLaterVolume"),
		newMutant(23, "two replacement disks catch up from each other", "storage/catchup.go", " == nil && !hasAssignedDisk", " == nil && false && !hasAssignedDisk").
			setTest("internal/storage", "TestTwoReplacementDisksNeverCatchUpFromEachOther"),
		newMutant(23, "a moved replica is deleted without a handover", "storage/table.go", " && v.handedOverAt == v.entry.ChangedAt", "").
			setTest("internal/storage", "TestMovedReplicaIsDeletedOnlyAfterBothReplicasHaveItsRecords"),
		newMutant(23, "an empty disk replaces the last copy", "controller/planner/registration.go", "; len(undeclared) > 0 {", "; len(undeclared) < 0 {").
			setTest("internal/controller", "TestRegistrationRefusesWrongDisks"),
		newMutant(27, "an empty disk replaces a former server's last copy", "controller/planner/registration.go",
			"if volume.HasFormerServer(name) {", "if volume.HasFormerServer(name) {\nreturn nil\n}\nif false {").
			setTest("internal/controller", "TestSecondMissingDiskWaitsAfterItsReplicasHaveMoved"),
		newMutant(23, "a replaced disk regains its name", "controller/planner/registration.go", "if !current.Includes(claim.DiskPosition) || ", "if true || ").
			setTest("internal/controller", "TestRegistrationRefusesWrongDisks"),
		newMutant(23, "the answer of a superseded process rejects its successor", "controller/planner/registration.go", "refusal = nil //", "_ = refusal //").
			setTest("internal/controller", "TestAnswerOfSupersededProcessRejectsNoSuccessor"),
		newMutant(24, "a storage disk joins another creation", "controller/planner/registration.go", "if claim.CreationID != current.CreationID {", "if false {").
			setTest("internal/controller", "TestRegistrationRefusesWrongDisks"),
		newMutant(24, "a creation begins over existing data", "cluster/identity/admission.go", "slices.Concat(storage.joined, stateless.joined)", "stateless.joined").
			setTest("internal/cluster/identity", admissionTest),
		newMutant(24, "an empty backend disk joins a single survivor", "cluster/identity/admission.go", "memberCount > 0 && a.isMergeApproved.Load()", "memberCount > 0").
			setTest("internal/cluster/identity", admissionTest),
		newMutant(24, "empty disks form a cluster by themselves", "cluster/identity/admission.go", "memberCount == 0 && !mayCreate", "false").
			setTest("internal/cluster/identity", "TestEmptyDisksFormClusterOnlyOnRequest"),
		newMutant(24, "a replica set catches up with two empty disks", "backend/replication/catchup.go", "if len(names) <= 1 ||", "if len(names) <= 2 ||").
			setTest("internal/backend", "TestReplicaSetWithTwoEmptyDisksAnswersNothing"),
		newMutant(24, "a replica set catches up with two old disks", "backend/replication/catchup.go", "return stored.IsOld || latest", "return false && latest").
			setTest("internal/backend", "TestReplicaSetWithTwoOldDisksAnswersNothing"),
		newMutant(9, "a log is sealed without a checkpoint that the map names", "controller/ownership.go", "epochs[index] != shard.Epoch", "epochs[index] != shard.Epoch && false").
			setTest("internal/controller", "TestLogThatLacksAnOpenedShardIsNotSealed"),
		newMutant(24, "a backend disk serves another creation", "cluster/identity/admission.go", "1 + backends.countMembers(own)", "1 + len(backends.joined)").
			setTest("internal/cluster/identity", admissionTest),
		newMutant(24, "a metadata server starts on a rolled-back backend", "cluster/rollback/check.go", "node.Position.Version > proposed", "false").
			setTest("internal/cluster/witness", "TestMetadataServerWaitsForBackendThatCoversStorage"),
		newMutant(24, "every backend server draws a creation ID", "cluster/identity/admission.go", "return peer.Name < a.Name", "return false").
			setTest("internal/cluster/identity", "TestNewClusterAgreesOnOneCreationDespiteRestarts"),
	)
}
