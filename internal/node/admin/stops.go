package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/witness"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/config"
)

// stopAdvisor finds the risk of stopping a set of nodes. It relies only on nodes that answered their
// probe as ready, because the controller's view lags a failure. When in doubt it reports a risk.
type stopAdvisor struct {
	status      *Status
	source      *snapshot
	replicaSets [][]*NodeStatus
	failedLinks []link
	// partners lists for each storage server the distinct sets of the other servers of its volumes.
	partners map[string][][]*NodeStatus
	// storage holds the controller's view, which knows the state of each replica.
	storage map[string]*controllerrpc.StorageStatus
	// hasHeartbeat holds the gateways that have recently reported to the controller.
	hasHeartbeat map[string]bool
	// diskErrors holds, by node name, the failures of the probes that this status has requested.
	diskErrors map[string]error
}

// stopSet is the nodes that stop together.
type stopSet []*NodeStatus

func (s stopSet) hasNode(node *NodeStatus) bool { return slices.Contains(s, node) }

// hasOtherOnHost reports whether another node of the same role and host stops together with node.
func (s stopSet) hasOtherOnHost(node *NodeStatus) bool {
	return slices.ContainsFunc(s, func(other *NodeStatus) bool {
		return other != node && other.Role == node.Role && other.Host == node.Host
	})
}

func (s stopSet) hasRole(role config.Role) bool {
	return slices.ContainsFunc(s, func(node *NodeStatus) bool { return node.Role == role })
}

// addStopAdvice must follow addProblems.
func (s *Status) addStopAdvice(source *snapshot) {
	advisor := stopAdvisor{
		status: s, source: source, failedLinks: s.listFailedLinks(), partners: map[string][][]*NodeStatus{},
		storage: map[string]*controllerrpc.StorageStatus{},
	}
	advisor.replicaSets, _ = s.listReplicaSets(source.placement)
	advisor.replicaSets = append(advisor.replicaSets, s.listSwitchingSources(source.placement)...)
	advisor.diskErrors, advisor.hasHeartbeat = map[string]error{}, map[string]bool{}
	for _, node := range source.nodes {
		advisor.diskErrors[node.Name] = node.diskErr
	}
	isListed := map[[clustermap.MaxReplicaCount]*NodeStatus]bool{}
	s.selectVolumes(source.current, func(servers []*NodeStatus) bool {
		var key [clustermap.MaxReplicaCount]*NodeStatus
		if copy(key[:], servers); !isListed[key] {
			isListed[key] = true
			for index, server := range servers {
				advisor.partners[server.Name] = append(advisor.partners[server.Name], slices.Concat(servers[:index], servers[index+1:]))
			}
		}
		return false
	})
	if source.controller != nil {
		for _, gateway := range source.controller.Gateways {
			advisor.hasHeartbeat[gateway.Heartbeat.Node.Name] = true
		}
		for index, server := range source.controller.StorageServers {
			advisor.storage[server.Server.Name] = &source.controller.StorageServers[index]
		}
	}
	s.stopAdvisor = &advisor
	for index := range s.Nodes {
		s.Nodes[index].StopAdvice = advisor.adviseStop(stopSet{&s.Nodes[index]})
	}
	for index, host := range s.Hosts {
		var stopped stopSet
		for _, name := range host.Nodes {
			stopped = append(stopped, s.FindNode(name))
		}
		s.Hosts[index].StopAdvice = advisor.adviseStop(stopped)
	}
}

// FindStopRisk returns why the nodes that names select are not safe to stop together, or "" if they are.
// A name selects every node that has it as its name, its host or its zone.
func (s *Status) FindStopRisk(names []string) (string, error) {
	var stopped stopSet
	for _, name := range names {
		selected := s.listNodeNames(func(node *NodeStatus) bool {
			return name != "" && (node.Name == name || node.Host == name || node.Zone == name)
		})
		if len(selected) == 0 {
			return "", fmt.Errorf("the cluster has no node or host named %q, and no such zone; see 'tenure status --nodes'", name)
		}
		for _, nodeName := range selected {
			if node := s.FindNode(nodeName); !stopped.hasNode(node) {
				stopped = append(stopped, node)
			}
		}
	}
	if advice := s.stopAdvisor.adviseStop(stopped); !advice.SafeToStop {
		return FormatSubject(names) + " not safe to stop: " + advice.StopRisk, nil
	}
	return "", nil
}

func (a *stopAdvisor) adviseStop(stopped stopSet) StopAdvice {
	if a.status.FindProblem(KindVersionMismatch) != nil {
		return StopAdvice{StopRisk: "some nodes have another protocol version, so the effect is unknown"}
	}
	risk := cmp.Or(a.findBackendRisk(stopped), a.findStorageRisk(stopped), a.findMetadataRisk(stopped), a.findGatewayRisk(stopped),
		a.findLinkRisk(stopped), a.findWitnessRisk(stopped), a.findRoundRisk(stopped))
	return StopAdvice{SafeToStop: risk == "", StopRisk: risk}
}

// findBackendRisk requires that the other two replicas of each group form a quorum, and that neither needs a repair.
func (a *stopAdvisor) findBackendRisk(stopped stopSet) string {
	if !stopped.hasRole(config.RoleBackend) {
		return ""
	}
	if names := a.status.listNodeNames((*NodeStatus).hasStaleLayout); len(names) > 0 {
		return fmt.Sprintf("the current backend layout is refused by %s, so the effect is unknown", formatNames(names))
	}
	for _, set := range a.replicaSets {
		index := slices.IndexFunc(set, stopped.hasNode)
		if index < 0 {
			continue
		}
		for _, peer := range set {
			switch {
			case peer == set[index]:
			case stopped.hasNode(peer):
				return fmt.Sprintf("%s and %s hold two replicas of the same keys", set[index].Name, peer.Name)
			case !peer.isQuorumMember() || peer.State != StateReady || peer.Backend.CorruptKeyCount > 0:
				return fmt.Sprintf("its peer %s is unreachable, damaged or not caught up", peer.Name)
			case set[index].Backend != nil && slices.Contains(set[index].Backend.ExcludedPeers, peer.Name):
				return fmt.Sprintf("its peer %s was excluded, and has not joined again", peer.Name)
			case peer.Backend.IsSpaceLow:
				return fmt.Sprintf("its peer %s is low on disk space", peer.Name)
			case a.diskErrors[peer.Name] != nil:
				return fmt.Sprintf("the disk of its peer %s has failed a probe: %v", peer.Name, a.diskErrors[peer.Name])
			}
		}
	}
	if a.source.isLayoutUnknown {
		return "no backend server reports the layout, so the effect is unknown"
	}
	return ""
}

// findWitnessRisk requires the quorum with which metadata servers check a restarted backend server (R32). That server is ready without it.
func (a *stopAdvisor) findWitnessRisk(stopped stopSet) string {
	isInUse := func(set []*NodeStatus) bool {
		return slices.ContainsFunc(set, func(node *NodeStatus) bool { return stopped.hasNode(node) && node.IsRunning() })
	}
	if a.source.current == nil || !stopped.hasRole(config.RoleBackend) || !slices.ContainsFunc(a.replicaSets, isInUse) {
		return ""
	}
	if names := witness.ListAwaitedWitnesses(a.source.current, a.source.settings.Cluster.RepairDelay.GetValue(), a.selectRunning(stopped)); names != nil {
		return fmt.Sprintf("without %s, too few witnesses run for the metadata servers to use a backend server that has restarted", strings.Join(names, ", "))
	}
	return ""
}

// findRoundRisk requires the quorum of witnesses for which answers wait (R35).
func (a *stopAdvisor) findRoundRisk(stopped stopSet) string {
	if a.source.current == nil || !stopped.hasRole(config.RoleStorage) {
		return ""
	}
	names := witness.ListBlockingWitnesses(a.source.current, a.source.settings.Cluster.RepairDelay.GetValue(), a.selectRunning(stopped))
	if slices.ContainsFunc(stopped, func(node *NodeStatus) bool { return node.IsRunning() && slices.Contains(names, node.Name) }) {
		return fmt.Sprintf("without %s, too few witnesses run for writes to be acknowledged", strings.Join(names, ", "))
	}
	return ""
}

// selectRunning returns the names of the nodes that run, apart from stopped.
func (a *stopAdvisor) selectRunning(stopped stopSet) map[string]bool {
	isRunning := map[string]bool{}
	for _, name := range a.status.listNodeNames(func(node *NodeStatus) bool { return node.IsRunning() && !stopped.hasNode(node) }) {
		isRunning[name] = true
	}
	return isRunning
}

const riskWithoutController = "no controller answers, so the effect is unknown"

func (a *stopAdvisor) findStorageRisk(stopped stopSet) string {
	for _, node := range stopped {
		if node.Role != config.RoleStorage {
			continue
		}
		if a.status.Controller == "" {
			return riskWithoutController
		}
		if server := a.storage[node.Name]; server != nil && server.StopRisk != "" {
			return server.StopRisk
		} else if server != nil && server.HostStopRisk != "" && stopped.hasOtherOnHost(node) {
			return server.HostStopRisk
		}
		if node.mayHoldUnreportedVolumes() && node.State == StateDraining {
			return node.Name + " has not reported its volumes yet, and may hold the only copy of some"
		}
		for _, partners := range a.partners[node.Name] {
			if risk := a.findLastCopyRisk(node, partners, stopped); risk != "" {
				return risk
			}
		}
		remainsWritable := func(other *NodeStatus) bool {
			// The controller allocates volumes only on servers that it reaches.
			server := a.storage[other.Name]
			return server != nil && server.Reachable && other.isWritableStorage() && !stopped.hasNode(other) && a.diskErrors[other.Name] == nil
		}
		if node.isWritableStorage() && a.status.countHosts(2, remainsWritable) < 2 {
			return "writes need storage servers with free space on two other hosts"
		}
	}
	if a.source.isMapStale && stopped.hasRole(config.RoleStorage) {
		return "the latest cluster map could not be read, so the effect is unknown"
	}
	return ""
}

// findLastCopyRisk returns "" if one of partners, the other servers of some volumes of node, keeps its copies available.
func (a *stopAdvisor) findLastCopyRisk(node *NodeStatus, partners []*NodeStatus, stopped stopSet) (risk string) {
	remaining := slices.DeleteFunc(slices.Clone(partners), stopped.hasNode)
	if len(remaining) == 0 {
		names := []string{node.Name}
		for _, partner := range partners {
			names = append(names, partner.Name)
		}
		return formatNames(names) + " hold all copies of some volumes"
	}
	working := slices.DeleteFunc(slices.Clone(remaining), func(partner *NodeStatus) bool {
		if !partner.isReady {
			risk = fmt.Sprintf("the other copy of some volumes is on %s, which is not ready", partner.Name)
		} else if err := a.diskErrors[partner.Name]; err != nil {
			risk = fmt.Sprintf("the other copy of some volumes is on %s, whose disk has failed a probe: %v", partner.Name, err)
		}
		return !partner.isReady || a.diskErrors[partner.Name] != nil
	})
	switch {
	case len(working) == 0:
		return risk
	case len(working) == len(partners):
		return "" // The controller's StopRisk covers each of their replicas.
	}
	if server := a.storage[working[0].Name]; server == nil || !server.Reachable || server.DiskError != "" || server.IncompleteVolumeCount > 0 {
		return fmt.Sprintf("the last copy of some volumes is on %s, whose replicas are not all complete", working[0].Name)
	}
	return ""
}

func (a *stopAdvisor) findMetadataRisk(stopped stopSet) string {
	isNeeded := slices.ContainsFunc(stopped, func(node *NodeStatus) bool {
		return node.Metadata != nil && (node.Metadata.ShardCount > 0 || node.Name == a.status.Controller)
	})
	switch {
	case stopped.hasRole(config.RoleMetadata) && a.status.Controller == "":
		return riskWithoutController
	case !isNeeded:
		return ""
	case a.status.FindProblem(KindBackendUnavailable) != nil:
		return "a takeover needs the backend, which is unavailable"
	case !a.hasSuccessor(stopped, config.RoleMetadata):
		return "no other metadata server can take its shards"
	}
	return ""
}

func (a *stopAdvisor) findGatewayRisk(stopped stopSet) string {
	isNeeded := slices.ContainsFunc(stopped, func(node *NodeStatus) bool {
		// One that has not answered this command may still serve clients.
		mayBeServing := !node.IsRunning() && (a.status.Controller == "" || a.hasHeartbeat[node.Name])
		return node.Role == config.RoleGateway && (node.State == StateReady || mayBeServing)
	})
	if isNeeded && !a.hasSuccessor(stopped, config.RoleGateway) {
		return "no other gateway is ready and reaches every server"
	}
	return ""
}

// hasSuccessor reports whether a ready node with role remains, and reaches the other nodes that remain.
func (a *stopAdvisor) hasSuccessor(stopped stopSet, role config.Role) bool {
	return a.status.countHosts(1, func(node *NodeStatus) bool {
		return node.Role == role && node.State == StateReady && !stopped.hasNode(node) &&
			!slices.ContainsFunc(node.UnreachablePeers, func(name string) bool { return !stopped.hasNode(a.status.FindNode(name)) })
	}) > 0
}

// findLinkRisk protects the servers that stand in for one at the end of a failed link: as its other replica, or as a relay.
func (a *stopAdvisor) findLinkRisk(stopped stopSet) string {
	isStandIn := func(end *NodeStatus) bool {
		return end.Role != config.RoleGateway && slices.ContainsFunc(stopped, func(node *NodeStatus) bool {
			return node.Role == end.Role && node.State != StateDrained && node.IsRunning()
		})
	}
	for _, failed := range a.failedLinks {
		if !stopped.hasNode(failed.from) && !stopped.hasNode(failed.to) && (isStandIn(failed.from) || isStandIn(failed.to)) {
			return fmt.Sprintf("%s cannot reach %s, so requests may depend on it as a second replica or a relay", failed.from.Name, failed.to.Name)
		}
	}
	return ""
}
