package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/cluster/roster"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/node/config"
)

func TestRosterAddsAndRemovesNodes(t *testing.T) {
	stopped, moved := clustermap.Node{Name: "stopped", Address: "a:1"}, clustermap.Node{Name: "moved", Address: "new:1"}
	entries := []roster.Entry{
		{Node: clustermap.Node{Name: "moved", Address: "old:1"}, IsGateway: true},
		{Node: stopped, IsGateway: true, HasLeft: true},
		{Node: clustermap.Node{Name: "waiting", Address: "b:1"}},
	}
	s := &snapshot{controller: &controllerrpc.Status{Gateways: []controllerrpc.GatewayStatus{
		{Heartbeat: controllerrpc.GatewayHeartbeat{Node: stopped}}, {Heartbeat: controllerrpc.GatewayHeartbeat{Node: moved}},
	}}}
	s.addUnconfiguredNodes(entries)
	waiting := nodeSnapshot{Node: config.Node{Name: "waiting", Role: config.RoleMetadata, Address: "b:1"}}
	require.Equal(t, []nodeSnapshot{{Node: config.Node{Name: "moved", Role: config.RoleGateway, Address: "new:1"}}, waiting}, s.nodes)

	withoutController := new(snapshot)
	withoutController.addUnconfiguredNodes(entries[1:])
	require.Equal(t, []nodeSnapshot{waiting}, withoutController.nodes)
}
