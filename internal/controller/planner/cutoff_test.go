package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
	"tenure/internal/storage/storagerpc"
)

// The process has failed to reach the address for longer than its term has lasted, and the term's first poll is still pending.
func TestSilentStorageServerIsNoReasonToResign(t *testing.T) {
	t.Parallel()
	require.NoError(t, simulator.Run(0, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		process, options := s.StartProcess("metadata"), GetDefaultOptions()
		s.StartProcess("storage").LosePower()
		server := clustermap.StorageServer{Node: clustermap.Node{Name: "storage", Address: "storage"}}
		endpoint := process.GetEndpoint()
		for range 10 {
			_, err := storagerpc.GetStatus.Call(endpoint, server.GetPeer(), time.Second, &storagerpc.StatusRequest{})
			require.ErrorIs(t, err, rpc.ErrTimeout)
		}
		require.Greater(t, endpoint.GetHealth(server.GetPeer()).GetFailureDuration(), 2*downPollCount*options.StorageTimeout)
		elected := fixedMaps{current: &clustermap.Map{StorageServers: []clustermap.StorageServer{server}}}
		manager := &Planner{
			maps: elected, endpoint: endpoint, runtime: process, options: &options, servers: map[string]*serverState{server.Name: {StorageServer: server}},
		}
		require.False(t, manager.IsCutOff(2*time.Second, func(rpc.Peer) bool { return false }))
	}))
}

// fixedMaps is a watcher of one map.
type fixedMaps struct {
	clustermap.Watcher
	current *clustermap.Map
}

func (m fixedMaps) GetMap() *clustermap.Map { return m.current }
