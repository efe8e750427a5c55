package admin

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
)

// The command may be the only one that cannot reach a gateway, as with another address or secret in its file.
func TestOnlyGatewayIsSafeToStopOnlyIfItIsKnownToBeDown(t *testing.T) {
	f := newFixture(t, shape{1, 3, 3, 3, 3})
	f.stopNodes("gateway-1")
	require.True(t, f.buildStatus().FindNode("gateway-1").SafeToStop)

	f.controller.Gateways = []controllerrpc.GatewayStatus{{Heartbeat: controllerrpc.GatewayHeartbeat{Node: clustermap.Node{Name: "gateway-1"}}}}
	require.False(t, f.buildStatus().FindNode("gateway-1").SafeToStop, "it sends heartbeats")

	f.controller, f.controllerErr = nil, errors.New("timeout")
	require.False(t, f.buildStatus().FindNode("gateway-1").SafeToStop, "no controller answers")
}
