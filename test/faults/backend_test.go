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

// listReplicaSets returns the members of each slot that member has.
func (f *fixture) listReplicaSets(member *process) (sets [][]*process) {
	layout := f.GetAdminClient().ReadStatus().FindNode(member.Name).Backend.Layout
	for _, slot := range layout.Slots {
		var set []*process
		for _, serverIndex := range slot.Replicas {
			set = append(set, f.FindProcess(layout.Servers[serverIndex].Name))
		}
		if slices.Contains(set, member) {
			sets = append(sets, set)
		}
	}
	return sets
}

func runRestartBesideDeadPeer(f *fixture, faultTarget *process) {
	members := slices.Concat(f.listReplicaSets(faultTarget)...)
	peers := slices.DeleteFunc(f.GetProcesses(config.RoleBackend), func(p *process) bool { return p == faultTarget || !slices.Contains(members, p) })
	f.killProcess(faultTarget)
	f.WaitUntil("every peer has excluded "+faultTarget.Name, func() bool {
		return !slices.ContainsFunc(f.GetAdminClient().ReadStatus().Nodes, func(node admin.NodeStatus) bool {
			return slices.Contains(peers, f.FindProcess(node.Name)) && (node.Backend == nil || !slices.Contains(node.Backend.ExcludedPeers, faultTarget.Name))
		})
	})
	f.restartProcess(peers[f.random.IntN(len(peers))])
	f.holdLoad()
	f.restartProcess(faultTarget)
}

func runBackendDrainAndJoin(f *fixture, faultTarget *process) {
	if len(f.GetProcesses(config.RoleBackend)) <= backendrpc.ReplicaCount {
		f.skipReason = errors.New("a drain needs a fourth backend server")
		return
	}
	runDrainAndJoin(f, faultTarget)
}
