package placement

import (
	"cmp"
	"fmt"
	"slices"

	"tenure/internal/backend/backendrpc"
)

// Assignment holds a replica set for every slot.
type Assignment [slotCount]backendrpc.ReplicaSet

// assignSlots deals the slots to the servers that are not drained. Its sets are not sorted. It breaks ties by
// server index, which yields few distinct replica sets: two simultaneous failures then rarely share a group.
func assignSlots(servers []backendrpc.LayoutServer) (sets Assignment, err error) {
	replicaCounts := make([]int, len(servers))
	for slot := range sets {
		if sets[slot], err = completeSet(servers, nil, replicaCounts); err != nil {
			return sets, err
		}
		for _, serverIndex := range sets[slot] {
			replicaCounts[serverIndex]++
		}
	}
	return sets, nil
}

// completeSet appends servers to chosen until it is a replica set, which is not sorted.
func completeSet(servers []backendrpc.LayoutServer, chosen, replicaCounts []int) (set backendrpc.ReplicaSet, err error) {
	for position := copy(set[:], chosen); position < len(set); position++ {
		if set[position] = chooseServer(servers, set[:position], replicaCounts); set[position] < 0 {
			return set, fmt.Errorf("backend servers are on %d distinct hosts, at least %d are required", position, backendrpc.ReplicaCount)
		}
	}
	return set, nil
}

// canJoinSet reports whether the server at index is not drained, and shares no host with chosen.
func canJoinSet(servers []backendrpc.LayoutServer, chosen []int, index int) bool {
	return !servers[index].IsDrained && !slices.ContainsFunc(chosen, func(other int) bool {
		return other == index || servers[index].Host != "" && servers[index].Host == servers[other].Host
	})
}

// chooseServer returns the least loaded server in the least used zone that can join chosen, or -1.
func chooseServer(servers []backendrpc.LayoutServer, chosen, replicaCounts []int) int {
	best, bestZoneCount := -1, 0
	for index := range servers {
		zoneCount := 0
		for _, other := range chosen {
			if servers[index].Zone == servers[other].Zone {
				zoneCount++
			}
		}
		if (best < 0 || cmp.Or(zoneCount-bestZoneCount, replicaCounts[index]-replicaCounts[best]) < 0) && canJoinSet(servers, chosen, index) {
			best, bestZoneCount = index, zoneCount
		}
	}
	return best
}

func sortSet(set backendrpc.ReplicaSet) backendrpc.ReplicaSet {
	slices.Sort(set[:])
	return set
}

func countSharedServers(left, right backendrpc.ReplicaSet) (sharedCount int) {
	for _, serverIndex := range left {
		if right.FindPosition(serverIndex) >= 0 {
			sharedCount++
		}
	}
	return sharedCount
}

// CountPendingSlots returns the number of slots of layout that are moving, or are not on their target.
func (a *Assignment) CountPendingSlots(layout *backendrpc.Layout) (pendingCount int) {
	for index, slot := range layout.Slots {
		if slot.Phase != backendrpc.PhaseStable || slot.Replicas != a[index] {
			pendingCount++
		}
	}
	return pendingCount
}
