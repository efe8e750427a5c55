package admin

import (
	"fmt"
	"slices"

	"tenure/internal/backend/placement"
	"tenure/internal/node/config"
)

// markDrains sets the state of the nodes that an operator has drained.
func (s *Status) markDrains(drainedNames []string) {
	for _, name := range drainedNames {
		node := s.FindNode(name)
		switch {
		case node == nil:
		case node.Metadata != nil && node.Metadata.ShardCount > 0:
			node.State, node.Detail = StateDraining, fmt.Sprintf("%d shards remain", node.Metadata.ShardCount)
		case node.Storage != nil && node.Storage.VolumeCount > 0:
			node.State, node.Detail = StateDraining, fmt.Sprintf("%d volumes remain", node.Storage.VolumeCount)
		default:
			node.State, node.Detail = StateDrained, ""
		}
	}
}

// assessStops completes the controller's StopRisk values, and sets SafeToStop.
func (s *Status) assessStops(layout *placement.Placement) {
	backendRisks := s.findBackendRisks(layout)
	for index := range s.Nodes {
		node := &s.Nodes[index]
		switch {
		case node.Role == config.RoleBackend:
			node.StopRisk = backendRisks[node.Name]
		case node.Role == config.RoleGateway:
			if node.State == StateReady && s.countReadyNodes(config.RoleGateway) == 1 {
				node.StopRisk = "no other gateway is ready"
			}
		case s.Controller == "":
			node.StopRisk = "no controller answers, so the effect is unknown"
		}
		node.SafeToStop = node.StopRisk == ""
	}
}

// findBackendRisks returns the risk for each server that shares keys with one that is not caught up.
// The other two replicas must form a quorum, and a starting replica needs both of its peers (R3).
func (s *Status) findBackendRisks(layout *placement.Placement) map[string]string {
	ready := make([]bool, len(layout.Servers))
	for index, server := range layout.Servers {
		status := s.FindNode(server.Name).Backend
		ready[index] = status != nil && status.IsCaughtUp() && status.CorruptKeyCount == 0
	}
	risks := map[string]string{}
	for group := range placement.GroupID(placement.GroupCount) {
		replicas := layout.GetReplicas(group)
		for _, failed := range replicas {
			for _, other := range replicas {
				if !ready[failed] && other != failed {
					risks[layout.Servers[other].Name] = fmt.Sprintf("its peer %s is unreachable or not caught up", layout.Servers[failed].Name)
				}
			}
		}
	}
	return risks
}

func (s *Status) countReadyNodes(role config.Role) (count int) {
	for _, node := range s.Nodes {
		if node.Role == role && node.State == StateReady {
			count++
		}
	}
	return count
}

// listProblems returns what needs attention or is still in progress, most severe first.
func (s *Status) listProblems(controllerErr error) []string {
	problems := []string{}
	addProblem := func(exists bool, format string, arguments ...any) {
		if exists {
			problems = append(problems, fmt.Sprintf(format, arguments...))
		}
	}
	addProblem(controllerErr != nil, "no controller answers: %v", controllerErr)
	addProblem(s.Volumes.UnavailableCount > 0, "%d volumes have no complete, reachable copy", s.Volumes.UnavailableCount)
	unservedCount := len(slices.DeleteFunc(slices.Clone(s.Shards), func(shard ShardStatus) bool { return shard.State == ShardServing }))
	addProblem(unservedCount > 0, "%d of %d shards are moving or have no owner", unservedCount, len(s.Shards))
	addProblem(controllerErr == nil && s.Volumes.OpenCount == 0, "no volume accepts writes: two storage servers on different hosts need free space")
	addProblem(s.Volumes.DegradedCount > 0, "%d volumes have only one complete, reachable copy", s.Volumes.DegradedCount)
	addProblem(s.Volumes.PendingCopyCount > 0, "%d volumes are due to be copied, and %d copies are in progress", s.Volumes.PendingCopyCount, len(s.Copies))
	for _, node := range s.Nodes {
		addProblem(node.State != StateReady && node.State != StateDrained, "%s is %s: %s", node.Name, node.State, node.Detail)
		addProblem(node.State == StateReady && node.Storage != nil && node.Storage.FreeBytes <= 0, "%s has no free space", node.Name)
		if node.Backend != nil {
			addProblem(node.Backend.CorruptKeyCount > 0, "%s has %d corrupt keys that await repair", node.Name, node.Backend.CorruptKeyCount)
		}
	}
	return problems
}

// CheckDrainTargets returns an error if the other running nodes cannot take over from drained, so that its drain would not end.
// A storage server that is not ready counts, since it may be waiting for a comparison with drained.
func (s *Status) CheckDrainTargets(drained *NodeStatus) error {
	hosts := map[string]bool{}
	for _, node := range s.Nodes {
		if node.Role == drained.Role && node.Name != drained.Name && (node.State == StateReady || node.State == StateNotReady) {
			hosts[node.Host] = true
		}
	}
	requiredCount := 1
	if drained.Role == config.RoleStorage {
		requiredCount = 2
	}
	if len(hosts) < requiredCount {
		return fmt.Errorf("draining %s needs other running %s servers on %d hosts, and they are on %d; add a server first", drained.Name, drained.Role, requiredCount, len(hosts))
	}
	return nil
}
