package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/storage/storagerpc"
)

func newStorageView(serverCount, hostCount, zoneCount int) storageView {
	view := storageView{byName: map[string]*serverState{}}
	for index := range serverCount {
		host := index % hostCount
		server := &serverState{status: &storagerpc.Status{Ready: true, FreeBytes: 1 << 40}}
		server.Node = clustermap.Node{Name: fmt.Sprint(index), Host: fmt.Sprint(host), Zone: fmt.Sprint(host % zoneCount)}
		view.servers, view.usable, view.byName[server.Name] = append(view.servers, server), append(view.usable, server), server
	}
	return view
}

func allocateVolumes(view storageView, open []clustermap.Volume, random *rand.Rand) []clustermap.Volume {
	for _, replicas := range chooseReplicaSets(view, view.usable, open, clustermap.ClassStable, stablePartnerCount, random.Uint64) {
		open = append(open, clustermap.Volume{Replicas: clustermap.AssignReplicas(replicas.listEntries())})
	}
	return open
}

func TestPairsSpanFailureDomainsAndSurviveAnyHost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hostCount := rapid.IntRange(3, 12).Draw(t, "hosts")
		zoneCount := rapid.SampledFrom([]int{1, 3}).Draw(t, "zones")
		view := newStorageView(rapid.IntRange(hostCount, 40).Draw(t, "servers"), hostCount, zoneCount)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		open := allocateVolumes(view, nil, random)
		require.Len(t, allocateVolumes(view, open, random), len(open), "a complete allocation must be stable")
		for _, volume := range open {
			first, second := view.byName[volume.Replicas[0].Server], view.byName[volume.Replicas[1].Server]
			require.NotEqual(t, first.Host, second.Host)
			require.True(t, zoneCount == 1 || first.Zone != second.Zone)
		}
		for _, server := range view.servers {
			require.True(t, slices.ContainsFunc(open, func(volume clustermap.Volume) bool { return volume.HasServer(server.Name) }))
			require.True(t, slices.ContainsFunc(open, func(volume clustermap.Volume) bool {
				return view.byName[volume.Replicas[0].Server].Host != server.Host && view.byName[volume.Replicas[1].Server].Host != server.Host
			}))
		}
	})
}

func TestVolumesSpreadEvenlyOverManyPartners(t *testing.T) {
	const serverCount, volumeCount = 50, 5000
	view, random := newStorageView(serverCount, serverCount, 1), rand.New(rand.NewPCG(1, 0))
	view.servers[0].status.FreeBytes /= 10
	partners := make(map[string][]string)
	var open []clustermap.Volume
	for range volumeCount {
		open = allocateVolumes(view, open, random)
		full := open[0].ListServers()
		partners[full[0]], partners[full[1]] = append(partners[full[0]], full[1]), append(partners[full[1]], full[0])
		open = open[1:]
	}
	const meanCount = 2 * volumeCount / serverCount
	require.Less(t, len(partners["0"]), meanCount/2, "a server that is low on space takes less")
	for _, server := range view.servers[1:] {
		require.InEpsilon(t, meanCount, len(partners[server.Name]), 0.1)
		require.Greater(t, countDistinct(partners[server.Name]), serverCount*3/4)
	}
}

func TestNoHostIsInEveryOpenVolume(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hostCount := rapid.IntRange(3, 5).Draw(t, "hosts")
		view := newStorageView(rapid.IntRange(hostCount, 8).Draw(t, "servers"), hostCount, rapid.IntRange(1, 3).Draw(t, "zones"))
		for _, server := range view.servers {
			server.status.FreeBytes >>= rapid.SampledFrom([]int{0, 10}).Draw(t, "free space shift")
		}
		open := allocateVolumes(view, nil, rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
		for _, server := range view.servers {
			require.True(t, slices.ContainsFunc(open, func(volume clustermap.Volume) bool {
				return !view.getReplicas(&volume).hasHost(server.Host)
			}))
		}
	})
}

func TestUnusedClassGetsNoVolumeOnAServerWithLittleSpace(t *testing.T) {
	view := newStorageView(3, 3, 1)
	view.servers[0].status.FreeBytes = 1
	require.Empty(t, chooseReplicaSets(view, view.usable, nil, clustermap.ClassStable, 0, rand.Uint64))
}
