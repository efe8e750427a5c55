package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

// A sealed server that cannot read the map still finds itself in its last one.
func TestMetadataServerThatIsNoMemberIsNoSuccessor(t *testing.T) {
	f := newFixture(t, shape{3, 2, 3, 3, 3})
	require.True(t, f.buildStatus().FindNode("metadata-1").SafeToStop)

	f.controller.Members, f.controller.Shards = f.controller.Members[:1], f.controller.Shards[:shardsPerOwner]
	status := f.buildStatus()
	require.False(t, status.FindNode("metadata-1").SafeToStop)
	require.Contains(t, status.FormatProblems(), "metadata-2 is not ready")
}

func TestGatewayReportsALinkThatDropsLargePackets(t *testing.T) {
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		command, gateway, storage := s.StartProcess("command"), s.StartProcess("gateway"), s.StartProcess("storage")
		for process, role := range map[*simulator.Process]config.Role{gateway: config.RoleGateway, storage: config.RoleStorage} {
			HandleProbes(process.GetEndpoint(), role, func(time.Duration) []rpc.Peer { return nil }, func() *NodeReport { return &NodeReport{} })
		}
		listUnreachablePeers := func() []Peer {
			report, err := probeNode.Call(command.GetEndpoint(), gateway.GetPeer(), 2*pingTimeout, &ProbeRequest{Peers: []Peer{Peer(storage.GetPeer())}})
			require.NoError(t, err)
			return report.UnreachablePeers
		}
		for _, ends := range [][2]*simulator.Process{{gateway, storage}, {storage, gateway}} {
			require.Empty(t, listUnreachablePeers())
			restore := s.DegradeLinks(simulator.Degradation{Source: ends[0].GetPeer().Address, Destination: ends[1].GetPeer().Address, MaxMessageBytes: 1400})
			require.Equal(t, []Peer{Peer(storage.GetPeer())}, listUnreachablePeers())
			restore()
		}
	}))
}
