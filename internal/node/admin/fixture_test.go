package admin

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/clustermap/clustermaptest"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/node/config"
)

const (
	shardsPerOwner   = 4
	volumesPerServer = 4
)

// shape is the size of a synthetic cluster. Node N of each role is on host N modulo hostCount.
type shape struct{ gatewayCount, metadataCount, storageCount, backendCount, hostCount int }

func getThreeHostShape() shape { return shape{3, 3, 3, 3, 3} }

// fixture holds the answers of a healthy cluster, which a test then changes.
type fixture struct{ snapshot }

func newFixture(t *testing.T, size shape) *fixture {
	f := &fixture{snapshot{
		settings: &config.Config{}, current: &clustermap.Map{},
		controller: &controllerrpc.Status{Controller: "metadata-1", MapVersion: 1234, LeaseDuration: 2 * time.Second},
	}}
	f.settings.Cluster.ID, f.settings.Cluster.Backend = "example", config.BackendOrdered
	topology := backend.Topology{Model: backend.ModelOrdered}
	for roleIndex, count := range []int{size.gatewayCount, size.metadataCount, size.storageCount, size.backendCount} {
		for index := range count {
			role := config.GetRoles()[roleIndex]
			node := config.Node{Name: fmt.Sprintf("%s-%d", role, index+1), Role: role, Host: fmt.Sprintf("host-%d", index%size.hostCount+1)}
			node.Address = fmt.Sprintf("%s:%d", node.Host, 7000+len(f.nodes))
			f.addNode(node)
			if role == config.RoleBackend {
				topology.Servers = append(topology.Servers, backend.Server{Name: node.Name, Address: node.Address, Host: node.Host})
			}
		}
	}
	for index := range size.storageCount * volumesPerServer / 2 {
		servers := [2]string{fmt.Sprintf("storage-%d", index%size.storageCount+1), fmt.Sprintf("storage-%d", (index+1)%size.storageCount+1)}
		f.current.Volumes = f.current.Volumes.PutVolume(clustermap.Volume{ID: clustermap.VolumeID(index + 1), Replicas: clustermaptest.NewReplicas(servers[:]...)})
	}
	f.controller.Volumes.OpenCount = f.current.Volumes.CountVolumes()
	var err error
	f.placement, err = placement.New(topology)
	require.NoError(t, err)
	return f
}

func (f *fixture) addNode(node config.Node) {
	probed := nodeSnapshot{Node: node, report: &NodeReport{Name: node.Name, Version: "v1", UptimeSeconds: 400_000}}
	identity := clustermap.Node{Name: node.Name, Host: node.Host, Address: node.Address}
	switch node.Role {
	case config.RoleGateway:
		probed.report.Traffic = TrafficWindow{DurationSeconds: 10, LatencyBounds: []float64{0.002, 0.02}, Operations: []OperationCounts{
			{Name: "PutObject", RequestCount: 50_000, LatencyCounts: []uint64{10_000, 40_000, 0}},
			{Name: "GetObject", RequestCount: 20_000, LatencyCounts: []uint64{19_000, 1000, 0}},
			{Name: "CompleteMultipartUpload", RequestCount: 1, LatencyCounts: []uint64{0, 0, 1}},
		}}
	case config.RoleMetadata:
		member := clustermap.Member{Node: identity, Incarnation: clustermap.IncarnationID(len(f.nodes) + 1)}
		f.controller.Members = append(f.controller.Members, controllerrpc.MemberStatus{Member: member, ShardCount: shardsPerOwner, Reachable: true})
		shard := clustermap.Shard{Owner: member.Incarnation, Source: clustermap.Source{Kind: clustermap.SourceOpened}}
		f.controller.Shards = append(f.controller.Shards, slices.Repeat([]clustermap.Shard{shard}, shardsPerOwner)...)
		probed.owner = &metadatarpc.Statistics{}
	case config.RoleStorage:
		server := clustermap.StorageServer{Node: identity}
		index, _ := slices.BinarySearchFunc(f.current.StorageServers, node.Name, func(other clustermap.StorageServer, name string) int {
			return slices.Compare([]byte(other.Name), []byte(name))
		})
		f.current.StorageServers = slices.Insert(f.current.StorageServers, index, server)
		f.controller.StorageServers = append(f.controller.StorageServers, controllerrpc.StorageStatus{
			Server: server, Reachable: true, CapacityBytes: 4 << 40, UsedBytes: 1 << 40, FreeBytes: 3 << 40, VolumeCount: volumesPerServer,
		})
	case config.RoleBackend:
		probed.backend = &backendrpc.Status{LayoutVersion: 1, GroupCount: 9, CaughtUpGroupCount: 9, KeyCount: 1_200_000, DiskUsedBytes: 80 << 30, DiskAvailableBytes: 900 << 30}
	}
	f.nodes = append(f.nodes, probed)
}

func (f *fixture) getNode(name string) *nodeSnapshot {
	return &f.nodes[slices.IndexFunc(f.nodes, func(node nodeSnapshot) bool { return node.Name == name })]
}

func (f *fixture) getStorage(name string) *controllerrpc.StorageStatus {
	servers := f.controller.StorageServers
	return &servers[slices.IndexFunc(servers, func(server controllerrpc.StorageStatus) bool { return server.Server.Name == name })]
}

// stopNodes makes the probes fail, before the controller has noticed.
func (f *fixture) stopNodes(names ...string) {
	for _, name := range names {
		node := f.getNode(name)
		*node = nodeSnapshot{Node: node.Node, err: errors.New("nothing listens at " + node.Address)}
	}
}

func (f *fixture) cutLink(from, to string) {
	report := f.getNode(from).report
	report.UnreachablePeers = append(report.UnreachablePeers, Peer(f.getNode(to).GetPeer()))
}

// loseBackendQuorum stops two backend servers that share keys, with the consequences for the controller and the gateways.
func (f *fixture) loseBackendQuorum() {
	f.stopNodes("backend-1", "backend-2")
	f.controller, f.controllerErr = nil, errors.New("no controller is elected")
	for index, node := range f.nodes {
		if node.Role == config.RoleGateway {
			node.report.NotReadyReason = fmt.Sprintf("the cluster map has been unreadable for %ds: call backend.list on backend-%d: connection refused", index+6, index%2+1)
			node.report.Traffic.Operations[0].ServerErrorCount = node.report.Traffic.Operations[0].RequestCount
		}
	}
}
