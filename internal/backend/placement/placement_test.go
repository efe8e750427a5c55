package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
)

func buildTopology(model backend.Model, serverCount, hostCount, zoneCount int) backend.Topology {
	topology := backend.Topology{Model: model}
	for index := range serverCount {
		name, host := fmt.Sprintf("backend-%02d", index), index*hostCount/serverCount
		topology.Servers = append(topology.Servers, backend.Server{
			Name: name, Address: name, Host: strconv.Itoa(host), Zone: strconv.Itoa(host * zoneCount / hostCount),
		})
	}
	return topology
}

func newPlacement(t *testing.T, topology backend.Topology) *placement.Placement {
	layout, err := placement.New(topology)
	require.NoError(t, err)
	return layout
}

func TestReplicasAreOnDistinctHostsAndZones(t *testing.T) {
	for _, shape := range [][3]int{{3, 3, 1}, {4, 4, 2}, {6, 3, 3}, {12, 12, 3}, {13, 7, 4}, {50, 25, 5}} {
		layout := newPlacement(t, buildTopology(backend.ModelOrdered, shape[0], shape[1], shape[2]))
		for group := range placement.GroupCount {
			hosts, zones := map[string]bool{}, map[string]bool{}
			for _, index := range layout.GetReplicas(placement.GroupID(group)) {
				hosts[layout.Servers[index].Host], zones[layout.Servers[index].Zone] = true, true
			}
			require.Len(t, hosts, 3, "shape=%v", shape)
			require.Len(t, zones, min(3, shape[2]), "shape=%v", shape)
		}
	}
}

func TestLoadIsEven(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var indexes, logs []backend.Partition
	for shard := range 256 {
		indexes = append(indexes, backend.Partition{Class: backend.ClassIndex, Name: strconv.Itoa(shard)})
	}
	for range 10000 {
		logs = append(logs, backend.Partition{Class: backend.ClassLog, Name: fmt.Sprintf("%016x", random.Uint64())})
	}
	for _, model := range []backend.Model{backend.ModelOrdered, backend.ModelWideColumn} {
		for _, serverCount := range []int{4, 12, 13} {
			layout := newPlacement(t, buildTopology(model, serverCount, serverCount, 1))
			for _, partitions := range [][]backend.Partition{indexes, logs} {
				counts := make([]int, serverCount)
				for _, partition := range partitions {
					key, err := backendrpc.EncodeKey(partition, "key")
					require.NoError(t, err)
					for _, index := range layout.GetReplicas(layout.LocateGroup(key)) {
						counts[index]++
					}
				}
				mean := float64(3*len(partitions)) / float64(serverCount)
				require.Less(t, float64(slices.Max(counts)), 1.25*mean, "model=%s counts=%v", model, counts)
			}
		}
	}
}

// A different result here moves stored keys, so it needs a new format version.
func TestPlacementIsStable(t *testing.T) {
	key, err := backendrpc.EncodeKey(backend.Partition{Class: backend.ClassLog, Name: "5f3a9c0d11e2b478"}, "fence")
	require.NoError(t, err)
	for model, expected := range map[backend.Model]string{backend.ModelOrdered: "30384533f7ed5ca1/351", backend.ModelWideColumn: "1d95aaf13f2e036d/483"} {
		topology := buildTopology(model, 13, 7, 4)
		topology.Servers[0].Address = "replacement"
		slices.Reverse(topology.Servers)
		layout := newPlacement(t, topology)
		require.Equal(t, newPlacement(t, buildTopology(model, 13, 7, 4)).Fingerprint, layout.Fingerprint)
		require.Equal(t, expected, fmt.Sprintf("%016x/%d", layout.Fingerprint, layout.LocateGroup(key)))
	}
}

func TestInvalidTopologyIsRefused(t *testing.T) {
	for expected, change := range map[string]func(topology *backend.Topology){
		"backend model":    func(topology *backend.Topology) { topology.Model = "graph" },
		"2 distinct hosts": func(topology *backend.Topology) { topology.Servers[0].Host = "1" },
		"0 distinct hosts": func(topology *backend.Topology) { topology.Servers = nil },
		"are named":        func(topology *backend.Topology) { topology.Servers[0].Name = "backend-01" },
		"are required":     func(topology *backend.Topology) { topology.Servers[0].Address = "" },
	} {
		topology := buildTopology(backend.ModelOrdered, 3, 3, 1)
		change(&topology)
		_, err := placement.New(topology)
		require.ErrorContains(t, err, expected)
	}
}
