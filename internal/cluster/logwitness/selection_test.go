package logwitness

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
)

// newMap has serverCount storage servers on each of hostCount hosts, which are in three zones. A server's disk ID is its index.
func newMap(hostCount, serverCount int) *clustermap.Map {
	current := &clustermap.Map{}
	for index := range hostCount * serverCount {
		host := index / serverCount
		node := clustermap.Node{Name: fmt.Sprintf("storage-%03d", index), Host: fmt.Sprint("host-", host), Zone: fmt.Sprint("zone-", host%3)}
		current.StorageServers = append(current.StorageServers, clustermap.StorageServer{Node: node, DiskID: clustermap.DiskID(index)})
	}
	return current
}

func TestLoadOfAWitnessDoesNotGrowWithTheCluster(t *testing.T) {
	for _, hostCount := range []int{12, 480} {
		current, logCounts, replicaHosts := newMap(hostCount, 2), map[string]int{}, []string{"host-0", "host-1", "host-2"}
		current.Members = make([]clustermap.Member, hostCount)
		for owner := range hostCount {
			zones, s := map[string]bool{}, selector{source: current, partition: backend.Partition{Name: clustermap.IncarnationID(owner).String()}}
			for _, server := range s.listServers(replicaHosts, 0) {
				require.NotContains(t, replicaHosts, server.Host)
				zones[server.Zone] = true
				logCounts[server.Name]++
			}
			require.Len(t, zones, 3)
		}
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(logCounts))), 4*logsPerList)
	}
}

func TestSelectionOmitsServersThatLeaveOrFailAndPrefersFastOnes(t *testing.T) {
	s := selector{source: newMap(6, 1), penalties: map[string]penalty{}}
	listDisks := func(now time.Duration) (disks []int) {
		for _, server := range s.listServers(nil, now) {
			disks = append(disks, int(server.DiskID))
		}
		return disks
	}
	servers := s.source.StorageServers
	servers[0].Draining, servers[1].Failed = true, true
	s.addPenalty(servers[2].Name, 0, false)
	require.ElementsMatch(t, []int{3, 4, 5}, listDisks(0))
	s.addPenalty(servers[3].Name, 0, true)
	require.ElementsMatch(t, []int{2, 4, 5}, listDisks(0))
	require.Equal(t, minPenalty, s.expiryTime)
	s.addPenalty(servers[3].Name, minPenalty, true)
	s.addPenalty(servers[4].Name, 2*minPenalty, true)
	require.ElementsMatch(t, []int{2, 5}, listDisks(2*minPenalty))
	require.Nil(t, newSelection(s.listServers(nil, 2*minPenalty), 3))
	require.Nil(t, newSelection((&selector{source: newMap(1, 3)}).listServers(nil, 0), 2), "a seal would not wait for one host")
}

func TestSealAwaitsTheWitnessesThatMayHoldTheOnlyCopies(t *testing.T) {
	const first, second, third = "storage-000", "storage-001", "storage-002"
	for name, test := range map[string]struct {
		requiredCount int
		hasAnswered   map[string]bool
		change        func(servers []clustermap.StorageServer)
		waivedNames   []string
		expected      []string
	}{
		"none of three":         {requiredCount: 3, expected: []string{first, second, third}},
		"one of three":          {requiredCount: 3, hasAnswered: map[string]bool{first: true}, expected: []string{second, third}},
		"two of three":          {requiredCount: 3, hasAnswered: map[string]bool{first: true, second: true}},
		"one beside two copies": {requiredCount: 2, hasAnswered: map[string]bool{first: true}, expected: []string{second, third}},
		"waived":                {requiredCount: 3, waivedNames: []string{first, second}},
		"lost and replaced":     {requiredCount: 3, change: func(servers []clustermap.StorageServer) { servers[0].Lost, servers[1].DiskID = true, 9 }},
		"one host": {
			requiredCount: 2, hasAnswered: map[string]bool{first: true},
			change: func(servers []clustermap.StorageServer) { servers[1].Host = servers[2].Host },
		},
	} {
		current := newMap(3, 1)
		if test.change != nil {
			test.change(current.StorageServers)
		}
		list := List{Witnesses: []Witness{{first, 0}, {second, 1}, {third, 2}}, RequiredCount: test.requiredCount}
		require.Equal(t, test.expected, list.listAwaited(current, test.hasAnswered, test.waivedNames), name)
	}
}
