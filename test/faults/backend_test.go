package faults_test

import (
	"errors"
	"slices"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/node/admin"
	"tenure/internal/node/config"
)

func init() {
	addScenarios("restart of another backend server beside a dead one", false, runRestartBesideDeadPeer, backendTarget)
	addScenarios("drain and join", true, runBackendDrainAndJoin, backendTarget)
}

func runRestartBesideDeadPeer(f *fixture, victim *process) {
	f.killProcess(victim)
	f.waitUntil("every peer has excluded "+victim.Name, func() bool {
		return !slices.ContainsFunc(f.GetAdminClient().ReadStatus().Nodes, func(node admin.NodeStatus) bool {
			return node.Backend != nil && !slices.Contains(node.Backend.ExcludedPeers, victim.Name)
		})
	})
	f.restartProcess(f.drawProcess(config.RoleBackend, victim))
	f.holdLoad()
	f.restartProcess(victim)
}

func runBackendDrainAndJoin(f *fixture, victim *process) {
	if len(f.GetProcesses(config.RoleBackend)) <= backendrpc.ReplicaCount {
		f.skipReason = errors.New("a drain needs a fourth backend server")
		return
	}
	runDrainAndJoin(f, victim)
}
