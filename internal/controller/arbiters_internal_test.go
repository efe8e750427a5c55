package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
)

func TestEachStorageHostHasOneArbiter(t *testing.T) {
	t.Parallel()
	servers := []clustermap.StorageServer{
		{Node: clustermap.Node{Name: "a-1", Address: "silent", Host: "a"}},
		{Node: clustermap.Node{Name: "a-2", Host: "a"}},
		{Node: clustermap.Node{Name: "a-3", Host: "a"}},
		{Node: clustermap.Node{Name: "b-1", Address: "silent", Host: "b"}},
		{Node: clustermap.Node{Name: "c-1", Host: "c"}, Draining: true},
	}
	arbiters := selectArbiters(&clustermap.Map{StorageServers: servers}, func(peer rpc.Peer) bool { return peer.Address != "silent" })
	require.Equal(t, []clustermap.Node{servers[1].Node, servers[3].Node}, arbiters)
}
