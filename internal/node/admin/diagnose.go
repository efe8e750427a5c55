package admin

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/node/config"
)

const (
	// minServerErrorShare equals the threshold of the alert TenureServerErrors.
	minServerErrorShare = 0.01
	// maxLinkProblemCount limits the problems into which failed links are grouped. The last one takes the remainder.
	maxLinkProblemCount = 3
	// overdueScrubPeriodCount leaves a scrub that shares its disk with clients time to finish.
	overdueScrubPeriodCount = 2
)

// addProblems compares the probes with the controller's view. Either can be the first to show a failure.
func (s *Status) addProblems(source *snapshot) {
	if s.addVersionProblems(source.nodes) {
		// Every other diagnosis would take the nodes that this binary cannot ask for failed ones.
		s.addNodeProblems()
		s.sortProblems()
		return
	}
	s.addBackendImpact(source.placement)
	s.addGatewayImpact()
	s.addOverloadProblem()
	s.addRefusalProblems()
	s.addStallProblem(source.nodes)
	s.addShardProblems()
	s.addStorageImpact(source.current)
	s.addLossProblem()
	s.addLostWriteProblems(source.nodes)
	s.addNodeProblems()
	s.addIdentityProblems(source)
	s.addLinkProblems()
	s.addDiskProblems()
	s.addLimitProblems()
	s.addOwnerProblems(source.nodes)
	s.addSlowOwnerProblems()
	s.addBackendProblems(source.placement)
	if source.controller == nil {
		// Without a backend quorum the error only repeats that.
		detail := ": " + source.controllerErr.Error()
		if s.FindProblem(KindBackendUnavailable) != nil {
			detail = "; an election needs the backend"
		}
		s.addProblem(KindNoController, nil, "no controller answers, so failed servers are not replaced%s", detail)
	} else {
		s.addRedundancyProblems(source)
	}
	s.sortProblems()
}

// listReplicaSets returns the distinct sets of backend servers that store a group of keys, with the number of their groups.
func (s *Status) listReplicaSets(layout *placement.Placement) (sets [][]*NodeStatus, groupCounts []int) {
	indexes := map[backendrpc.ReplicaSet]int{}
	for group := range placement.GroupID(placement.GroupCount) {
		replicas := layout.GetReplicas(group)
		if _, found := indexes[replicas]; !found {
			var set []*NodeStatus
			for _, server := range replicas {
				set = append(set, s.FindNode(layout.Servers[server].Name))
			}
			indexes[replicas], sets, groupCounts = len(sets), append(sets, set), append(groupCounts, 0)
		}
		groupCounts[indexes[replicas]]++
	}
	return sets, groupCounts
}

// isQuorumMember reports whether the node is a backend server that counts toward the quorums of all its groups.
func (n *NodeStatus) isQuorumMember() bool {
	return n.Backend != nil && n.Backend.IsCaughtUp() && n.State != StateDiskFailed
}

func (s *Status) addBackendImpact(layout *placement.Placement) {
	failedGroupCount, isFailed := 0, map[string]bool{}
	sets, groupCounts := s.listReplicaSets(layout)
	for index, set := range sets {
		if failed := slices.DeleteFunc(set, (*NodeStatus).isQuorumMember); len(failed) > 1 {
			failedGroupCount += groupCounts[index]
			for _, node := range failed {
				isFailed[node.Name] = true
			}
		}
	}
	if names := s.listNodeNames(func(node *NodeStatus) bool { return isFailed[node.Name] }); len(names) > 0 {
		s.addProblem(KindBackendUnavailable, names, "reads and writes fail: without %s, %d%% of the metadata has no backend quorum",
			formatNames(names), max(1, 100*failedGroupCount/placement.GroupCount))
	}
}

func (s *Status) addGatewayImpact() {
	gateways := s.Roles[slices.Index(config.GetRoles(), config.RoleGateway)]
	if gateways.StateCounts[StateReady] == 0 {
		s.addProblem(KindNoGateway, nil, "no gateway is ready for requests")
	}
	if sum := s.sumTraffic(); sum.ServerErrorsPerSecond > 0 && sum.ServerErrorsPerSecond >= minServerErrorShare*sum.RequestsPerSecond {
		worst := slices.MaxFunc(s.Traffic, func(a, b Traffic) int { return cmp.Compare(a.ServerErrorsPerSecond, b.ServerErrorsPerSecond) })
		s.addProblem(KindServerErrors, nil, "%.0f%% of the requests of the last 10 s failed with a server error, most of them %s",
			100*sum.ServerErrorsPerSecond/sum.RequestsPerSecond, worst.Operation)
	}
}

func (s *Status) addShardProblems() {
	if s.unrestoredShardCount > 0 {
		s.addProblem(KindShardsUnavailable, nil, "reads and writes fail until %s restored from the archive; if 'tenure restore --from' has stopped, repeat it",
			formatCount(s.unrestoredShardCount, "more shard is", "more shards are"))
		return
	}
	if names := s.listNodeNames(func(node *NodeStatus) bool { return node.Role == config.RoleMetadata }); s.Controller == "" {
		if !slices.ContainsFunc(names, func(name string) bool { return s.FindNode(name).IsRunning() }) {
			s.addProblem(KindShardsUnavailable, names, "reads and writes fail: no metadata server answers")
		} else if s.FindProblem(KindBackendUnavailable) == nil && slices.ContainsFunc(names, func(name string) bool { return s.FindNode(name).State != StateReady }) {
			s.addProblem(KindShardsUnavailable, nil, "requests for some keys may wait or fail: a metadata server is not ready, and no controller moves its shards")
		}
		return
	}
	unavailableCount, releasingCount, isAffected := 0, 0, map[string]bool{}
	for _, shard := range s.Shards {
		if owner := s.FindNode(shard.Owner); shard.State == ShardUnassigned || shard.State == ShardOpening || !owner.IsRunning() || owner.hasSealError() {
			unavailableCount++
			isAffected[shard.Owner] = true
		} else if shard.State == ShardReleasing {
			releasingCount++
		}
	}
	if unavailableCount > 0 {
		s.addProblem(KindShardsUnavailable, s.listNodeNames(func(node *NodeStatus) bool { return isAffected[node.Name] }),
			"requests wait or fail for the keys of %d of %d shards, which have no serving owner", unavailableCount, len(s.Shards))
	}
	if releasingCount > 0 {
		s.addProblem(KindShardsMoving, nil, "%d of %d shards are moving to another owner", releasingCount, len(s.Shards))
	}
}

func (n *NodeStatus) hasSealError() bool { return n.Metadata != nil && n.Metadata.sealError != "" }

func (n *NodeStatus) isSlow() bool { return n.Metadata != nil && n.Metadata.Slow && n.IsRunning() }

func (s *Status) addSlowOwnerProblems() {
	for _, node := range s.Nodes {
		if node.isSlow() {
			s.addProblem(KindOwnerSlow, []string{node.Name}, "%s gets no shards, because it has answered gateways more slowly than its peers; %.0f%% of its recent answers to pings were late",
				node.Name, 100*node.Metadata.LatePingRatio)
		}
	}
}

// isWritableStorage reports whether the node is a storage server that can get new volumes. One that is catching up can.
// A draining one keeps open volumes while the others have space on fewer than two hosts.
func (n *NodeStatus) isWritableStorage() bool {
	keepsOpenVolumes := n.State == StateDraining && n.isReady && n.Storage != nil && n.Storage.OpenVolumeCount > 0
	return n.Role == config.RoleStorage && (n.State == StateReady || n.State == StateNotReady || keepsOpenVolumes) && (n.Storage == nil || !n.Storage.isFull())
}

func (s *StorageStatus) isFull() bool { return s.CapacityBytes > 0 && s.FreeBytes <= 0 }

// countHosts returns the number of hosts with a node that satisfies predicate, up to limit.
func (s *Status) countHosts(limit int, predicate func(*NodeStatus) bool) int {
	var hosts []string
	for index := 0; index < len(s.Nodes) && len(hosts) < limit; index++ {
		if node := &s.Nodes[index]; predicate(node) && !slices.Contains(hosts, node.Host) {
			hosts = append(hosts, node.Host)
		}
	}
	return len(hosts)
}

// selectVolumes returns the number of volumes in current whose servers satisfy predicate, and the names of those servers.
func (s *Status) selectVolumes(current *clustermap.Map, predicate func(servers []*NodeStatus) bool) (count int, names []string) {
	if current == nil {
		return 0, nil
	}
	isSelected := map[string]bool{}
	var servers []*NodeStatus
	for volume := range current.Volumes.IterateVolumes() {
		servers = servers[:0]
		for _, replica := range volume.Replicas {
			servers = append(servers, s.FindNode(replica.Server))
		}
		if slices.Contains(servers, nil) || !predicate(servers) {
			continue
		}
		count++
		for _, server := range servers {
			isSelected[server.Name] = true
		}
	}
	return count, s.listNodeNames(func(node *NodeStatus) bool { return isSelected[node.Name] })
}

func (n *NodeStatus) hasFailed() bool { return !n.IsRunning() || n.State == StateDiskFailed }

func (s *Status) addStorageImpact(current *clustermap.Map) {
	count, names := s.selectVolumes(current, func(servers []*NodeStatus) bool {
		return !slices.ContainsFunc(servers, func(server *NodeStatus) bool { return !server.hasFailed() })
	})
	if count = max(count, s.Volumes.UnavailableCount); count > 0 {
		s.addProblem(KindVolumesUnavailable, names, "reads of some objects fail: %s no complete, reachable copy", formatCount(count, "volume has", "volumes have"))
	}
	if hostCount := s.countHosts(2, (*NodeStatus).isWritableStorage); hostCount < 2 {
		names := s.listNodeNames(func(node *NodeStatus) bool {
			return node.Role == config.RoleStorage && node.State != StateDrained && !node.isWritableStorage()
		})
		s.addProblem(KindWritesUnavailable, names, "writes fail: they need running storage servers with free space on two hosts, and %s", formatCount(hostCount, "host has one", "hosts have one"))
	} else if limit := s.describeWriteLimit(); limit != "" {
		s.addProblem(KindWritesUnavailable, nil, "writes fail: %s", limit)
	} else if current != nil && current.StorageFull {
		s.addProblem(KindWritesUnavailable, nil, "writes fail: fewer than two hosts have storage servers with enough free space")
	} else if s.Controller != "" && s.Volumes.OpenCount == 0 {
		s.addProblem(KindWritesUnavailable, nil, "writes wait or fail: no volume is open; that needs storage servers with free space on two hosts")
	}
}

// addNodeProblems reports the nodes that share a state and a cause as one problem.
func (s *Status) addNodeProblems() {
	var failedHosts, failedNodes []string
	for _, host := range s.Hosts {
		if len(host.Nodes) > 1 && !slices.ContainsFunc(host.Nodes, func(name string) bool { return s.FindNode(name).State != StateUnreachable }) {
			failedHosts, failedNodes = append(failedHosts, host.Name), append(failedNodes, host.Nodes...)
		}
	}
	if len(failedHosts) > 0 {
		s.addProblem(KindHostUnreachable, failedNodes, "no node answers on %s %s (%s): %s",
			selectForm(len(failedHosts), "host", "hosts"), formatNames(failedHosts), formatNames(failedNodes), s.FindNode(failedNodes[0]).Detail)
	}
	kinds := map[string]ProblemKind{StateUnreachable: KindNodeUnreachable, StateNotReady: KindNodeNotReady, StateDiskFailed: KindDiskFailed, StateDraining: KindNodeDraining}
	// Every other role depends on the backend, and gateways depend on all roles.
	for _, role := range []config.Role{config.RoleBackend, config.RoleMetadata, config.RoleStorage, config.RoleGateway} {
		groups := map[string][]string{}
		for _, node := range s.Nodes {
			if node.Role == role && kinds[node.State] != "" && !slices.Contains(failedHosts, node.Host) {
				groups[node.getCauseKey()] = append(groups[node.getCauseKey()], node.Name)
			}
		}
		for _, key := range slices.Sorted(maps.Keys(groups)) {
			names, first := groups[key], s.FindNode(groups[key][0])
			subject := FormatSubject(names) + " " + first.State
			if first.State == StateDiskFailed {
				subject = "the disk has failed on " + formatNames(names)
			}
			s.addProblem(kinds[first.State], names, "%s: %s%s", subject, selectForm(len(names), "", "on "+first.Name+", "), first.Detail)
		}
	}
}

// getCauseKey is equal for nodes whose details differ only in numbers, or in the nested error.
func (n *NodeStatus) getCauseKey() string {
	if n.State != StateNotReady {
		return n.State
	}
	summary, _, _ := strings.Cut(n.Detail, ":")
	return n.State + strings.Join(strings.FieldsFunc(summary, unicode.IsDigit), "")
}

// addLinkProblems attributes failed links to the hosts that have the most of them.
func (s *Status) addLinkProblems() {
	links := s.listFailedLinks()
	for problemCount := 1; len(links) > 0; problemCount++ {
		linkCounts, host := map[string]int{}, links[0].from.Host
		for _, failed := range links {
			for _, end := range []*NodeStatus{failed.from, failed.to} {
				if linkCounts[end.Host]++; linkCounts[end.Host] > linkCounts[host] {
					host = end.Host
				}
			}
		}
		isLast, isInvolved := problemCount == maxLinkProblemCount, map[string]bool{}
		links = slices.DeleteFunc(links, func(failed link) bool {
			isSelected := isLast || failed.from.Host == host || failed.to.Host == host
			if isSelected {
				isInvolved[failed.from.Name], isInvolved[failed.to.Name] = true, true
			}
			return isSelected
		})
		local := s.listNodeNames(func(node *NodeStatus) bool { return isInvolved[node.Name] && node.Host == host })
		remote := s.listNodeNames(func(node *NodeStatus) bool { return isInvolved[node.Name] && node.Host != host })
		if names := slices.Concat(local, remote); len(remote) == 0 || isLast {
			s.addProblem(KindLinkDown, names, "calls between running nodes fail, among %s", formatNames(names))
		} else {
			s.addProblem(KindLinkDown, names, "calls between running nodes fail: between host %s (%s) and %s", host, formatNames(local), formatNames(remote))
		}
	}
}

// addNodeProblem adds one problem for the nodes that satisfy predicate, if there are any. The message follows their names.
func (s *Status) addNodeProblem(kind ProblemKind, singular, plural string, predicate func(*NodeStatus) bool) {
	if names := s.listNodeNames(predicate); len(names) > 0 {
		s.addProblem(kind, names, "%s %s", formatNames(names), selectForm(len(names), singular, plural))
	}
}

func (s *Status) addDiskProblems() {
	s.addNodeProblem(KindDiskFull, "has no free space", "have no free space", func(node *NodeStatus) bool {
		return (node.State == StateReady || node.State == StateNotReady) && node.Storage != nil && node.Storage.isFull()
	})
	s.addNodeProblem(KindCorruptKeys, "has corrupt keys that await repair", "have corrupt keys that await repair", func(node *NodeStatus) bool {
		return node.Backend != nil && node.Backend.CorruptKeyCount > 0
	})
}

// addOwnerProblems gives the cause for a shard that does not open or move, and for keys that fail while every node is ready.
func (s *Status) addOwnerProblems(nodes []nodeSnapshot) {
	if s.FindProblem(KindBackendUnavailable) != nil {
		return
	}
	if names := s.listNodeNames((*NodeStatus).hasSealError); len(names) > 0 {
		s.addProblem(KindOwnerErrors, names, "the takeover from %s fails: %s", formatNames(names), redactFailure(s.FindNode(names[0]).Metadata.sealError))
	}
	var names []string
	var firstFailure string
	for _, node := range nodes {
		if node.owner != nil && node.owner.RecentFailure != "" {
			names, firstFailure = append(names, node.Name), cmp.Or(firstFailure, node.owner.RecentFailure)
		}
	}
	if len(names) > 0 {
		s.addProblem(KindOwnerErrors, names, "%s had errors in the last 5 s: %s", formatNames(names), redactFailure(firstFailure))
	}
}

func (s *Status) addRedundancyProblems(source *snapshot) {
	volumes := s.Volumes
	if count := volumes.DegradedCount - volumes.SharedHostCount; count > 0 {
		names := s.listNodeNames(func(node *NodeStatus) bool {
			return node.Storage != nil && node.Storage.VolumeCount > 0 && (node.hasFailed() || node.Storage.IncompleteVolumeCount > 0)
		})
		if volumes.SingleCopyCount == volumes.DegradedCount {
			s.addProblem(KindVolumesDegraded, names, "%s only one complete, reachable copy", formatCount(count, "volume has", "volumes have"))
		} else {
			s.addProblem(KindVolumesDegraded, names, "%s a complete, reachable copy; %d have only one",
				formatCount(count, "volume lacks", "volumes lack"), volumes.SingleCopyCount)
		}
	}
	s.addCopyCountProblems(source)
	if volumes.SharedHostCount > 0 {
		_, names := s.selectVolumes(source.current, func(servers []*NodeStatus) bool {
			hosts := map[string]bool{}
			for _, server := range servers {
				hosts[source.current.FindStorageServer(server.Name).Host] = true
			}
			return len(hosts) < len(servers)
		})
		s.addProblem(KindVolumesSharedHost, names, "%s two copies on one host: %s",
			formatCount(volumes.SharedHostCount, "volume has", "volumes have"), formatNames(names))
	}
	if volumes.UnmergedCount > 0 {
		isFormer := map[string]bool{}
		for volume := range source.current.Volumes.IterateVolumes() {
			for _, name := range volume.FormerServers {
				isFormer[name] = true
			}
		}
		names := s.listNodeNames(func(node *NodeStatus) bool { return isFormer[node.Name] })
		s.addProblem(KindVolumesUnmerged, names, "%s records that only %s may hold; start it with its disk, or give them up with 'tenure drain NODE --lost'",
			formatCount(volumes.UnmergedCount, "volume may lack", "volumes may lack"), cmp.Or(formatNames(names), "a replaced server"))
	}
	s.addRepairProblems()
	isOverdue := map[string]bool{}
	for _, server := range source.controller.StorageServers {
		isOverdue[server.Server.Name] = server.Reachable && server.ScrubPeriod > 0 && server.ScrubAge > overdueScrubPeriodCount*server.ScrubPeriod
	}
	s.addNodeProblem(KindScrubOverdue, "has not verified its data within twice the scrub period", "have not verified their data within twice the scrub period",
		func(node *NodeStatus) bool { return isOverdue[node.Name] })
}

func (s *Status) addRepairProblems() {
	names := s.listNodeNames(func(node *NodeStatus) bool {
		return node.Storage != nil && node.Storage.VolumeCount > 0 && node.Storage.RepairStartsInSeconds > 0
	})
	if count := s.Volumes.DelayedCopyCount; count > 0 && len(names) > 0 {
		first := slices.MinFunc(names, func(a, b string) int {
			return cmp.Compare(s.FindNode(a).Storage.RepairStartsInSeconds, s.FindNode(b).Storage.RepairStartsInSeconds)
		})
		s.addProblem(KindRepairDelayed, names, "the repair of %s waits for repair_delay, and starts in %s unless %s %s", formatCount(count, "volume", "volumes"),
			time.Duration(s.FindNode(first).Storage.RepairStartsInSeconds)*time.Second, formatNames(names), selectForm(len(names), "returns", "return"))
	}
	if count := s.Volumes.PendingCopyCount; count > 0 {
		progress := formatCount(len(s.Copies), "copy is", "copies are") + " in progress"
		if len(s.Copies) == 0 {
			progress = "none is in progress; a copy needs a readable source, and free space on another host, and that of an open volume waits for up to a minute"
		}
		s.addProblem(KindCopiesPending, nil, "%s due to be copied, and %s", formatCount(count, "volume is", "volumes are"), progress)
	}
}
