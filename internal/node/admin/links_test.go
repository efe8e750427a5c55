package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/node/config"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

func TestProbePingsNoFormerAddressOfARequestedPeer(t *testing.T) {
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		command, metadata, storage := s.StartProcess("command"), s.StartProcess("metadata"), s.StartProcess("storage")
		failed := []rpc.Peer{{Name: storage.GetPeer().Name, Address: "former-address"}, {Name: "other", Address: "other"}}
		for process, role := range map[*simulator.Process]config.Role{metadata: config.RoleMetadata, storage: config.RoleStorage} {
			HandleProbes(process.GetEndpoint(), role, func(time.Duration) []rpc.Peer { return failed }, func() *NodeReport { return &NodeReport{} })
		}
		report, err := probeNode.Call(command.GetEndpoint(), metadata.GetPeer(), 2*pingTimeout, &ProbeRequest{Peers: []Peer{Peer(storage.GetPeer())}})
		require.NoError(t, err)
		require.Equal(t, []Peer{Peer(failed[1])}, report.UnreachablePeers)
	}))
}
