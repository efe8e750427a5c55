package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/simulation/simulator"
)

func TestHeartbeatsReportARefusingMemberWithoutProbingItAgain(t *testing.T) {
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		gateway, finished := s.StartProcess("gateway"), s.NewSignal()
		endpoint := gateway.GetEndpoint()
		transport := &countingTransport{Transport: endpoint.Transport, callCounts: map[string]int{}}
		endpoint.Transport = transport
		current := &clustermap.Map{Members: []clustermap.Member{{Node: clustermap.Node{Name: "exited", Address: "exited"}, Incarnation: 1}}}
		client := &Client{endpoint: endpoint, runtime: gateway, options: GetDefaultOptions()}
		gateway.Go(func() {
			defer finished.Notify()
			for range 10 {
				require.Equal(t, []clustermap.IncarnationID{1}, client.confirmUnreachable(current, []clustermap.IncarnationID{1}))
			}
		})
		require.True(t, finished.Wait(idleTimeout))
		require.Equal(t, 1, transport.callCounts["exited"])
	}))
}
