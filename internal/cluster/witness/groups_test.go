package witness

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/simulation/simulator"
)

func buildGroupMap(ownerCount, storageCount int) *clustermap.Map {
	current := &clustermap.Map{}
	for index := range storageCount {
		name := fmt.Sprintf("storage-%03d", index)
		node := clustermap.Node{Name: name, Address: name, Host: name}
		current.StorageServers = append(current.StorageServers, clustermap.StorageServer{Node: node, BootID: storageBootID})
	}
	for index := range ownerCount {
		draft, incarnation := clustermap.NewDraft(current), clustermap.IncarnationID(index+1)
		draft.AddMember(clustermap.Node{Name: fmt.Sprint("owner-", index)}, incarnation)
		draft.AssignWitnessGroup(incarnation, 8)
		current = &draft.Map
	}
	return current
}

func TestOwnersOfAWitnessDoNotGrowWithTheCluster(t *testing.T) {
	t.Parallel()
	for _, ownerCount := range []int{8, 24, 60, 150, 400} {
		current, ownerCounts := buildGroupMap(ownerCount, ownerCount), map[rpc.Peer]int{}
		for _, member := range current.Members {
			for _, peer := range listWitnesses(current, member.WitnessGroup, 0) {
				ownerCounts[peer]++
				require.LessOrEqual(t, ownerCounts[peer], 16, "ownerCount=%d", ownerCount)
			}
		}
	}
}

// The reader's map precedes the owner's group.
func TestCheckNeedsAQuorumOfEveryGroupThatHasRecordedACommit(t *testing.T) {
	t.Parallel()
	require.NoError(t, simulator.Run(1, simulator.GetDefaultOptions(), func(s *simulator.Simulator) {
		earlier, current := buildGroupMap(8, 10), buildGroupMap(9, 10)
		var witnesses []*simulator.Process
		for _, listed := range current.StorageServers {
			process := s.StartProcess(listed.Name)
			Serve(ServerDependencies{
				Endpoint: process.GetEndpoint(), Watcher: fixedWatcher{current: current}, Store: &memoryStore{}, BootID: storageBootID,
				Logger: slog.New(slog.DiscardHandler), GetDiskPosition: func() (position clustermap.Position) { return position },
			})
			witnesses = append(witnesses, process)
		}
		_, publisher := startPublisher(t, s, storageBootID, memberIncarnation)
		s.Sleep(100 * time.Millisecond) // The next periodic exchange follows the commits.
		publisher.Watcher = fixedWatcher{current: current}
		observation := backendrpc.Observation{Set: backendrpc.ReplicaSet{0, 1, 2}, BootIDs: backendrpc.BootIDs{2, 4, 6}, Epoch: 1}
		for range 2 {
			observation.CommitCounts[1][0]++
			publisher.Client.AdoptObservations([]backendrpc.Observation{observation})
			require.True(t, publisher.RecordCommit(memberIncarnation))
		}
		check := &Check{Endpoint: publisher.Endpoint}
		require.True(t, slices.Contains(publisher.collectWitnessRecords(earlier).ListObservations(earlier), observation))
		require.True(t, slices.Contains(check.collectRecords(earlier).ListObservations(earlier), observation))

		for _, process := range witnesses[7:] {
			process.Crash()
		}
		expected := []string{"storage-007", "storage-008", "storage-009"}
		awaited, _ := publisher.collectWitnessRecords(earlier).ListAwaitedWitnesses(nil)
		require.Equal(t, expected, awaited)
		awaited, _ = check.collectRecords(earlier).ListAwaitedWitnesses(nil)
		require.Equal(t, expected, awaited)
	}))
}
