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
		require.Zero(t, applyTargets(t, layout.Layout), "a new backend moves no slot: shape=%v", shape)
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

// applyTargets moves every slot at once, and returns the number of replicas that changed servers.
func applyTargets(t *testing.T, layout *backendrpc.Layout) (movedCount int) {
	targets, err := placement.PlanTargets(layout)
	require.NoError(t, err)
	for slot, target := range targets {
		for _, serverIndex := range target {
			if layout.Slots[slot].Replicas.FindPosition(serverIndex) < 0 {
				movedCount++
			}
		}
		layout.Slots[slot].Replicas = target
	}
	return movedCount
}

// countReplicas returns, per server, the replicas of the first slotCount slots.
func countReplicas(layout *backendrpc.Layout, slotCount int) []int {
	counts := make([]int, len(layout.Servers))
	for _, slot := range layout.Slots[:slotCount] {
		for _, serverIndex := range slot.Replicas {
			counts[serverIndex]++
		}
	}
	return counts
}

func TestGrowthKeepsConsecutiveSlotsEvenAndThenMovesNothing(t *testing.T) {
	for _, step := range [][2]int{{3, 4}, {3, 6}, {6, 12}, {12, 13}, {12, 15}, {13, 14}, {24, 48}} {
		layout := newPlacement(t, buildTopology(backend.ModelOrdered, step[0], step[0], 1)).Layout
		require.Zero(t, applyTargets(t, layout))
		for _, server := range buildTopology(backend.ModelOrdered, step[1], step[1], 1).Servers[step[0]:] {
			layout.Servers = append(layout.Servers, placement.NewLayoutServer(server))
		}
		movedCount := applyTargets(t, layout)
		t.Logf("%d to %d servers: %d replicas move, and at least %d must", step[0], step[1], movedCount, 768*(step[1]-step[0])/step[1])
		require.Zero(t, applyTargets(t, layout))
		for _, slotCount := range []int{24, 32, 256} {
			counts := countReplicas(layout, slotCount)
			require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 3, "step=%v slots=%d counts=%v", step, slotCount, counts)
		}
		layout.Servers[1].IsDrained = true
		applyTargets(t, layout)
		require.Zero(t, layout.CountSlots(1))
		require.Zero(t, applyTargets(t, layout))
	}
}

func TestPreferredLogsAreSpreadEvenly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, model := range []backend.Model{backend.ModelOrdered, backend.ModelWideColumn} {
		layout, counts := newPlacement(t, buildTopology(model, 12, 12, 1)), make([]int, 12)
		for ordinal := 0; ordinal < 24; {
			partition := backend.Partition{Class: backend.ClassLog, Name: fmt.Sprintf("%016x", random.Uint64())}
			if layout.IsInSlot(partition, ordinal) {
				key, err := backendrpc.EncodeKey(partition, "fence")
				require.NoError(t, err)
				for _, serverIndex := range layout.GetReplicas(layout.LocateGroup(key)) {
					counts[serverIndex]++
				}
				ordinal++
			}
		}
		require.Equal(t, slices.Repeat([]int{6}, 12), counts, model)
	}
}

func countSets(layout *backendrpc.Layout) int {
	sets := map[backendrpc.ReplicaSet]bool{}
	for _, slot := range layout.Slots {
		sets[slot.Replicas] = true
	}
	return len(sets)
}

func TestEachAddedServerMovesAboutItsShare(t *testing.T) {
	const lastCount = 90
	servers := buildTopology(backend.ModelOrdered, lastCount, lastCount, 1).Servers
	for step, maxRatio := range map[int]float64{1: 1.5, 3: 1} {
		layout, totalCount, totalShare := newPlacement(t, buildTopology(backend.ModelOrdered, 3, 3, 1)).Layout, 0, 0.0
		for count := 3 + step; count <= lastCount; count += step {
			for _, server := range servers[count-step : count] {
				layout.Servers = append(layout.Servers, placement.NewLayoutServer(server))
			}
			movedCount, share := applyTargets(t, layout), 768*float64(step)/float64(count)
			totalCount, totalShare = totalCount+movedCount, totalShare+share
			require.LessOrEqual(t, float64(movedCount), 3*share, "count=%d", count)
			require.LessOrEqual(t, countSets(layout), placement.MaxSetsPerServer*count, "count=%d", count)
			require.True(t, step == 1 || countSets(layout) == count/3, "servers that join in threes form disjoint sets: count=%d", count)
			for _, slotCount := range []int{32, 256} {
				counts := countReplicas(layout, slotCount)
				require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 3, "count=%d slots=%d", count, slotCount)
			}
		}
		require.LessOrEqual(t, float64(totalCount), maxRatio*totalShare, "step=%d", step)
	}
}

// changeRandomServer adds a server, or changes the drain, the availability or the host of one.
func changeRandomServer(random *rand.Rand, layout *backendrpc.Layout, zoneCount int) {
	host, server := random.IntN(12), &layout.Servers[random.IntN(len(layout.Servers))]
	switch name := fmt.Sprint("added-", len(layout.Servers)); random.IntN(5) {
	case 0, 1:
		layout.Servers = append(layout.Servers, backendrpc.LayoutServer{Name: name, Host: fmt.Sprint("host-", host), Zone: strconv.Itoa(host % zoneCount)})
	case 2:
		server.IsDrained = !server.IsDrained
	case 3:
		server.Availability = backendrpc.Availability(random.IntN(3))
	default:
		server.Host, server.Zone = fmt.Sprint("host-", host), strconv.Itoa(host%zoneCount)
	}
}

func TestRandomPlansAreValidAndFinal(t *testing.T) {
	for seed := range uint64(20) {
		random, zoneCount := rand.New(rand.NewPCG(seed, 1)), 1+int(seed%4)
		layout := newPlacement(t, buildTopology(backend.ModelOrdered, 6+random.IntN(6), 6, zoneCount)).Layout
		for range 20 {
			if changeRandomServer(random, layout, zoneCount); !placement.HasAvailableSet(layout) {
				continue
			}
			previous := *layout
			applyTargets(t, layout)
			availableZones := map[string]bool{}
			for _, server := range layout.Servers {
				if !server.IsDrained && server.Availability == backendrpc.AvailabilityUp {
					availableZones[server.Zone] = true
				}
			}
			for index, slot := range layout.Slots {
				hosts, zones, hasMoved := map[string]bool{}, map[string]bool{}, slot.Replicas != previous.Slots[index].Replicas
				for _, serverIndex := range slot.Replicas {
					server := layout.Servers[serverIndex]
					hosts[server.Host], zones[server.Zone] = true, true
					isExcluded := server.IsDrained || server.Availability == backendrpc.AvailabilityDown || hasMoved && server.Availability != backendrpc.AvailabilityUp
					require.False(t, isExcluded, "seed=%d slot=%d server=%+v", seed, index, server)
				}
				require.True(t, len(hosts) == 3 && len(zones) >= min(3, len(availableZones)), "seed=%d slot=%d", seed, index)
			}
			require.Zero(t, applyTargets(t, layout), "seed=%d", seed)
		}
	}
}
