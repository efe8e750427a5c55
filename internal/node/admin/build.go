package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/config"
	"tenure/internal/platform/clusterversion"
)

const (
	maxHotKeys = 10
	// detailUnreachableByController is the Detail of a node that only the administrator reaches.
	detailUnreachableByController = "the controller cannot reach it"
)

// buildStatus performs no I/O.
func (s *snapshot) buildStatus() *Status {
	status := &Status{
		ClusterID: s.settings.Cluster.ID, Backend: s.settings.Cluster.Backend, Problems: []Problem{}, Warnings: s.listWarnings(), HotKeys: s.listHotKeys(),
		Shards: []ShardStatus{}, Copies: []CopyProgress{}, Takeovers: []Takeover{}, Handoffs: []Handoff{}, Limits: []Limit{}, nodeIndexes: map[string]int{},
	}
	status.addNodes(s.nodes)
	status.Overloads = s.mergeOverloads()
	if status.Buckets = listBuckets(s.usage, s.nodes); s.current != nil {
		status.addHandoffs(s.current.Handoffs)
		status.listedVolumes, status.unrestoredShardCount = s.current.Volumes, s.current.CountUnrestoredShards()
	}
	if s.controller != nil {
		status.Limits = ListLimits(s.controller.Limits, s.placement)
		status.addOwnership(s.controller)
		status.addUnprotectedAnswers(s)
		status.addStorage(s.controller)
		status.markUnlistedServers()
		status.markDrains(s.controller.DrainedNames)
	}
	status.markBackendStates(s.placement)
	status.addRolesAndHosts()
	status.addProblems(s)
	status.addZoneWarning()
	status.addUpgrade(s.current, s.minTargetVersion)
	status.addBackup(s.current)
	status.addStopAdvice(s)
	status.Healthy = len(status.Problems) == 0
	return status
}

func (s *snapshot) listWarnings() []string {
	var names []string
	for _, node := range s.nodes {
		if node.report != nil && node.report.LostRecordCount > 0 {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return []string{}
	}
	return []string{formatNames(names) + " found records that are invalid in every copy; 'tenure fsck' lists the objects that are lost, if any"}
}

func (s *snapshot) listHotKeys() []HotKey {
	hotKeys := []HotKey{}
	for _, node := range s.nodes {
		if node.owner == nil || s.current == nil {
			continue
		}
		for _, hot := range node.owner.HotKeys {
			hotKeys = append(hotKeys, HotKey{Bucket: getBucketName(s.current, hot.Bucket), Key: hot.Key, Owner: node.Name, RequestsPerSecond: hot.RequestsPerSecond})
		}
	}
	slices.SortStableFunc(hotKeys, func(a, b HotKey) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
	return hotKeys[:min(len(hotKeys), maxHotKeys)]
}

func (s *Status) addNodes(probed []nodeSnapshot) {
	isRunning := map[Peer]bool{}
	for _, node := range probed {
		isRunning[Peer(node.GetPeer())] = node.err == nil
	}
	var windows []TrafficWindow
	for index, source := range probed {
		node := NodeStatus{Name: source.Name, Role: source.Role, Host: source.Host, Zone: source.Zone, Address: source.Address, Backend: source.backend}
		if mismatch, ok := errors.AsType[*clusterversion.MismatchError](source.err); ok {
			node.State, node.Detail = StateOtherVersion, mismatch.Error()
			node.ClusterVersions = NodeVersions{Min: mismatch.Peer.Min, Max: mismatch.Peer.Max}
		} else if report := source.report; source.err != nil {
			node.State, node.Detail = StateUnreachable, source.err.Error()
		} else {
			node.State, node.Detail = StateReady, report.NotReadyReason
			if node.Detail != "" {
				node.State = StateNotReady
			}
			node.Version, node.UptimeSeconds, node.ClusterVersions = report.Version, int64(report.UptimeSeconds), report.Versions
			windows = append(windows, report.Traffic)
			for _, peer := range report.UnreachablePeers {
				if isRunning[peer] {
					node.UnreachablePeers = append(node.UnreachablePeers, peer.Name)
				}
			}
		}
		s.Nodes, s.nodeIndexes[node.Name] = append(s.Nodes, node), index
	}
	s.Traffic, s.Refusals = mergeTraffic(windows), mergeRefusals(windows)
}

// addUnprotectedAnswers follows addOwnership.
func (s *Status) addUnprotectedAnswers(source *snapshot) {
	for _, node := range source.nodes {
		if metadata := s.FindNode(node.Name).Metadata; metadata != nil && node.owner != nil {
			metadata.UnprotectedAnswers = node.owner.UnprotectedCount
		}
	}
}

func (s *Status) addOwnership(controller *controllerrpc.Status) {
	s.Controller, s.MapVersion, s.BucketCount = controller.Controller, controller.MapVersion, controller.BucketCount
	s.LeaseMilliseconds = controller.LeaseDuration.Milliseconds()
	names := map[clustermap.IncarnationID]string{}
	for _, member := range controller.Members {
		names[member.Member.Incarnation] = member.Member.Name
		node := s.FindNode(member.Member.Name)
		if node.Metadata == nil { // A restarted server has two incarnations until the older one is sealed.
			node.Metadata = &MetadataStatus{}
		}
		node.Metadata.Incarnation, node.Metadata.LeaseAgeMilliseconds = member.Member.Incarnation.String(), member.LeaseAge.Milliseconds()
		node.Metadata.ShardCount += member.ShardCount
		node.Metadata.MovingShardCount += member.MovingShardCount
		node.Metadata.Isolated, node.Metadata.Slow, node.Metadata.LatePingRatio = member.Member.Isolated, member.Member.Slow, member.LatePingRatio
		node.Metadata.sealError = cmp.Or(member.SealError, node.Metadata.sealError)
		switch {
		case node.State != StateReady:
		case member.SealError != "":
			node.State, node.Detail = StateNotReady, "the log of its previous incarnation is not sealed"
		case !member.Reachable:
			node.State, node.Detail = StateNotReady, detailUnreachableByController
		case member.Member.Isolated:
			node.State, node.Detail = StateNotReady, "gateways cannot reach it, so it gets no shards"
		}
	}
	for id, shard := range controller.Shards {
		state := ShardServing
		switch {
		case shard.Owner == 0:
			state = ShardUnassigned
		case shard.Source.Kind != clustermap.SourceOpened:
			state = ShardOpening
		case shard.Releasing:
			state = ShardReleasing
		}
		s.Shards = append(s.Shards, ShardStatus{ID: clustermap.ShardID(id), Owner: names[shard.Owner], Epoch: shard.Epoch, State: state, Weight: shard.GetWeight()})
	}
}

func (s *Status) addHandoffs(handoffs []clustermap.Handoff) {
	kinds := map[clustermap.HandoffKind]string{
		clustermap.HandoffTakeover: HandoffTakeover, clustermap.HandoffRestart: HandoffRestart, clustermap.HandoffDrain: HandoffDrain, clustermap.HandoffRebalance: HandoffRebalance,
	}
	for _, source := range slices.Backward(handoffs) {
		handoff := Handoff{
			Time: time.UnixMilli(source.Time).UTC(), MapVersion: source.MapVersion,
			From: source.From, To: append([]string{}, source.To...), ShardCount: source.ShardCount, Kind: kinds[source.Kind],
		}
		if s.Handoffs = append(s.Handoffs, handoff); handoff.Kind == HandoffTakeover {
			s.Takeovers = append(s.Takeovers, Takeover{Time: handoff.Time, MapVersion: handoff.MapVersion, From: formatNames(handoff.From), To: handoff.To, ShardCount: handoff.ShardCount})
		}
	}
}

func (s *Status) addStorage(controller *controllerrpc.Status) {
	s.Volumes = VolumeCounts(controller.Volumes)
	for _, progress := range controller.Copies {
		s.Copies = append(s.Copies, CopyProgress(progress))
	}
	for _, server := range controller.StorageServers {
		node := s.FindNode(server.Server.Name)
		node.Storage = &StorageStatus{
			UsedBytes: server.UsedBytes, FreeBytes: server.FreeBytes, CapacityBytes: server.CapacityBytes,
			VolumeCount: server.VolumeCount, OpenVolumeCount: server.OpenVolumeCount, IncompleteVolumeCount: server.IncompleteVolumeCount,
			DiskError: server.DiskError, RepairStartsInSeconds: int64((server.RepairStartsIn + time.Second - 1) / time.Second),
			ScrubAgeSeconds: int64(server.ScrubAge.Seconds()), UnreadVolumeCount: server.UnreadVolumeCount, Lost: server.Server.Lost,
			HandoverCount: server.HandoverCount, isReported: server.Reachable || server.DiskError != "",
		}
		switch {
		case !node.IsRunning():
		case server.DiskError != "":
			node.State, node.Detail = StateDiskFailed, server.DiskError
		case !server.Reachable && node.State == StateReady:
			node.State, node.Detail = StateNotReady, detailUnreachableByController
		}
	}
}

// markUnlistedServers covers a server that has joined after the controller's answer, and a sealed one that cannot read the map. Both consider themselves ready.
func (s *Status) markUnlistedServers() {
	for index := range s.Nodes {
		node := &s.Nodes[index]
		if node.State == StateReady && (node.Role == config.RoleMetadata && node.Metadata == nil || node.Role == config.RoleStorage && node.Storage == nil) {
			node.State, node.Detail = StateNotReady, "the controller does not list it as a member"
		}
	}
}

// markDrains sets the state of the metadata and storage servers that an operator has drained. A removed server's name stays in drainedNames.
func (s *Status) markDrains(drainedNames []string) {
	s.DrainedNames = drainedNames
	for index := range s.Nodes {
		s.Nodes[index].isReady = s.Nodes[index].State == StateReady
	}
	for _, name := range drainedNames {
		node := s.FindNode(name)
		switch {
		case node == nil || node.Role != config.RoleMetadata && node.Role != config.RoleStorage:
		case node.Metadata != nil && node.Metadata.ShardCount > 0:
			node.State, node.Detail = StateDraining, formatCount(node.Metadata.ShardCount, "shard remains", "shards remain")
		case node.Storage != nil && node.Storage.VolumeCount > 0:
			node.State, node.Detail = StateDraining, formatCount(node.Storage.VolumeCount, "volume remains", "volumes remain")
		case node.mayHoldUnreportedVolumes():
			node.State, node.Detail = StateDraining, cmp.Or(node.Detail, "it has not reported its volumes yet")
		default:
			node.State, node.Detail = StateDrained, ""
		}
	}
}

func (s *Status) addRolesAndHosts() {
	for _, role := range config.GetRoles() {
		s.Roles = append(s.Roles, RoleCounts{Role: role, StateCounts: map[string]int{}})
	}
	hostIndexes := map[string]int{}
	for _, node := range s.Nodes {
		counts := &s.Roles[slices.Index(config.GetRoles(), node.Role)]
		counts.NodeCount++
		if counts.StateCounts[node.State]++; node.isSlow() {
			counts.SlowCount++
		}
		if node.Backend != nil {
			counts.UsedBytes, counts.FreeBytes = counts.UsedBytes+node.Backend.DiskUsedBytes, counts.FreeBytes+node.Backend.DiskAvailableBytes
		} else if node.Storage != nil && node.IsRunning() {
			counts.UsedBytes, counts.FreeBytes = counts.UsedBytes+node.Storage.UsedBytes, counts.FreeBytes+max(0, node.Storage.FreeBytes)
		}
		if _, found := hostIndexes[node.Host]; !found {
			hostIndexes[node.Host] = len(s.Hosts)
			s.Hosts = append(s.Hosts, HostStatus{Name: node.Host})
		}
		host := &s.Hosts[hostIndexes[node.Host]]
		host.Nodes = append(host.Nodes, node.Name)
	}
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
	return s.checkDrainSpace(drained)
}
