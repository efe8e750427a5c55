package controllerrpc

import (
	"strconv"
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
		{Node: clustermap.Node{Name: "c-1", Host: "c"}, Draining: true, Failed: true},
		{Node: clustermap.Node{Name: "d-1", Host: "d"}, Draining: true, Lost: true},
	}
	arbiters := SelectArbiters(&clustermap.Map{StorageServers: servers}, func(peer rpc.Peer) bool { return peer.Address != "silent" })
	require.Equal(t, []clustermap.Node{servers[1].Node, servers[3].Node}, arbiters)
}

func TestArbitersAreSpreadOverZones(t *testing.T) {
	t.Parallel()
	// Each character is the zone of one host. The hosts in zone d are draining.
	for zones, expectedZones := range map[string]string{
		"aaaabbbbcccc": "abcabca", "aaaabbbbb": "bababab", "aaaaaaaab": "abaaaaa", "ddaaaaaa": "aaaaaad", "daaaabbb": "abababa",
	} {
		current, actualZones := &clustermap.Map{}, ""
		for index, zone := range zones {
			node := clustermap.Node{Host: strconv.Itoa(index), Zone: string(zone)}
			current.StorageServers = append(current.StorageServers, clustermap.StorageServer{Node: node, Draining: zone == 'd'})
		}
		for _, arbiter := range SelectArbiters(current, func(rpc.Peer) bool { return true }) {
			actualZones += arbiter.Zone
		}
		require.Equal(t, expectedZones, actualZones, "zones=%s", zones)
	}
}
