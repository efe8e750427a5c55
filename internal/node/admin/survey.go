package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/cluster/clustermap"
	controllerclient "tenure/internal/controller/client"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	probeTimeout      = 2 * time.Second
	probeConcurrency  = 256
	controllerTimeout = 3 * time.Second
	maxHotKeys        = 10
)

// survey holds the answers from which a Status is derived.
type survey struct {
	settings  *config.Config
	placement *placement.Placement
	// current is nil if the map is unknown.
	current *clustermap.Map
	// controller is nil if controllerErr is set.
	controller    *controllerrpc.Status
	controllerErr error
	nodes         []nodeAnswer
}

type nodeAnswer struct {
	config.Node
	// report is nil if err is set.
	report  *NodeReport
	err     error
	backend *backendrpc.Status
	owner   *metadatarpc.Statistics
}

// ReadStatus asks the controller and every node. It reports failures to answer as problems.
func (c *Client) ReadStatus() *Status {
	s := &survey{settings: c.Settings, placement: c.Placement}
	options := controllerclient.GetDefaultOptions()
	options.RequestTimeout = controllerTimeout
	s.controller, s.controllerErr = controllerclient.New(c.Endpoint, c.Watcher, options, c.Logger).GetStatus()
	s.current = c.Watcher.GetMap()
	for _, node := range c.Settings.Nodes {
		s.nodes = append(s.nodes, nodeAnswer{Node: node})
	}
	if s.controller != nil {
		s.addUnconfiguredNodes()
	}
	_ = sched.RunParallel(c.Endpoint.Runtime, len(s.nodes), probeConcurrency, func(index int) error {
		s.nodes[index].err = c.probeNode(&s.nodes[index])
		return nil
	})
	return s.buildStatus()
}

// addUnconfiguredNodes adds the nodes that joined with a newer configuration file, or were removed from it without a drain.
func (s *survey) addUnconfiguredNodes() {
	addNode := func(role config.Role, node clustermap.Node) {
		if !slices.ContainsFunc(s.nodes, func(answer nodeAnswer) bool { return answer.Name == node.Name }) {
			s.nodes = append(s.nodes, nodeAnswer{Node: config.Node{Name: node.Name, Role: role, Host: node.Host, Zone: node.Zone, Address: node.Address}})
		}
	}
	for _, gateway := range s.controller.Gateways {
		addNode(config.RoleGateway, gateway.Heartbeat.Node)
	}
	for _, member := range s.controller.Members {
		addNode(config.RoleMetadata, member.Member.Node)
	}
	for _, server := range s.controller.StorageServers {
		addNode(config.RoleStorage, server.Server.Node)
	}
}

func (c *Client) probeNode(answer *nodeAnswer) error {
	report, err := ProbeNode.Call(c.Endpoint, answer.GetPeer(), probeTimeout, &rpc.Empty{})
	switch {
	case errors.Is(err, rpc.ErrRefused) && !errors.Is(err, rpc.ErrWrongNode):
		return fmt.Errorf("nothing listens at %s", answer.Address)
	case errors.Is(err, rpc.ErrTimeout):
		return fmt.Errorf("no answer from %s within %s", answer.Address, probeTimeout)
	case err != nil:
		return err
	case answer.Role == config.RoleMetadata:
		answer.owner, err = metadatarpc.GetStatistics.Call(c.Endpoint, answer.GetPeer(), probeTimeout, &rpc.Empty{})
	case answer.Role == config.RoleBackend:
		answer.backend, err = backendrpc.GetStatus.Call(c.Endpoint, answer.GetPeer(), probeTimeout, &rpc.Empty{})
	}
	if err == nil {
		answer.report = report
	}
	return err
}

func (s *survey) buildStatus() *Status {
	status := &Status{
		ClusterID: s.settings.Cluster.ID, Backend: s.settings.Cluster.Backend,
		Shards: []ShardStatus{}, Copies: []CopyProgress{}, Handoffs: []Handoff{}, HotKeys: s.listHotKeys(),
	}
	var windows []TrafficWindow
	for _, answer := range s.nodes {
		node := NodeStatus{Name: answer.Name, Role: answer.Role, Host: answer.Host, Zone: answer.Zone, Address: answer.Address, Backend: answer.backend}
		if answer.err != nil {
			node.State, node.Detail = StateUnreachable, answer.err.Error()
		} else {
			node.State, node.Detail = StateReady, answer.report.NotReadyReason
			if node.Detail != "" {
				node.State = StateNotReady
			}
			node.Version, node.UptimeSeconds = answer.report.Version, int64(answer.report.UptimeSeconds)
			windows = append(windows, answer.report.Traffic)
		}
		status.Nodes = append(status.Nodes, node)
	}
	status.Traffic = mergeTraffic(windows)
	if s.controller != nil {
		status.addOwnership(s.controller)
		status.addStorage(s.controller)
		status.markDrains(s.controller.DrainedNames)
	}
	status.assessStops(s.placement)
	status.Problems = status.listProblems(s.controllerErr)
	status.Healthy = len(status.Problems) == 0
	return status
}

func (s *survey) listHotKeys() []HotKey {
	hotKeys := []HotKey{}
	for _, answer := range s.nodes {
		if answer.owner == nil || s.current == nil {
			continue
		}
		for _, hot := range answer.owner.HotKeys {
			hotKeys = append(hotKeys, HotKey{Bucket: getBucketName(s.current, hot.Bucket), Key: hot.Key, Owner: answer.Name, RequestsPerSecond: hot.RequestsPerSecond})
		}
	}
	slices.SortStableFunc(hotKeys, func(a, b HotKey) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
	return hotKeys[:min(len(hotKeys), maxHotKeys)]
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
		node.StopRisk = cmp.Or(node.StopRisk, member.StopRisk)
		if !member.Reachable && node.State == StateReady {
			node.State, node.Detail = StateNotReady, "the controller cannot reach it"
		}
	}
	for id, shard := range controller.Shards {
		state := ShardServing
		switch {
		case shard.Owner == 0:
			state = ShardUnassigned
		case shard.Releasing:
			state = ShardReleasing
		case shard.Source.Kind != clustermap.SourceOpened:
			state = ShardOpening
		}
		s.Shards = append(s.Shards, ShardStatus{ID: clustermap.ShardID(id), Owner: names[shard.Owner], Epoch: shard.Epoch, State: state})
	}
	for _, handoff := range slices.Backward(controller.Handoffs) {
		kind := "release"
		if handoff.Sealed {
			kind = "takeover"
		} else if handoff.From == "" {
			kind = "assignment"
		}
		s.Handoffs = append(s.Handoffs, Handoff{
			Time: time.UnixMilli(handoff.ObservedAt).UTC(), MapVersion: handoff.MapVersion,
			From: handoff.From, To: handoff.To, ShardCount: handoff.ShardCount, Kind: kind,
		})
	}
}

func (s *Status) addStorage(controller *controllerrpc.Status) {
	s.Volumes = VolumeCounts{
		OpenCount: controller.Volumes.OpenCount, SealedCount: controller.Volumes.SealedCount, CondemnedCount: controller.Volumes.CondemnedCount,
		DegradedCount: controller.Volumes.DegradedCount, UnavailableCount: controller.Volumes.UnavailableCount, PendingCopyCount: controller.Volumes.PendingCopyCount,
	}
	for _, progress := range controller.Copies {
		s.Copies = append(s.Copies, CopyProgress{
			Volume: progress.Volume, Previous: progress.Previous, Target: progress.Target, CopiedBytes: progress.CopiedBytes, TotalBytes: progress.TotalBytes,
		})
	}
	for _, server := range controller.StorageServers {
		node := s.FindNode(server.Server.Name)
		node.StopRisk = server.StopRisk
		node.Storage = &StorageStatus{
			UsedBytes: server.UsedBytes, FreeBytes: server.FreeBytes, CapacityBytes: server.CapacityBytes,
			VolumeCount: server.VolumeCount, OpenVolumeCount: server.OpenVolumeCount, IncompleteVolumeCount: server.IncompleteVolumeCount,
		}
		if !server.Reachable && node.State == StateReady {
			node.State, node.Detail = StateNotReady, "the controller cannot reach it"
		}
	}
}
