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
		chosen := sets[slot][:0]
		for range backendrpc.ReplicaCount {
			best := chooseServer(servers, chosen, replicaCounts)
			if best < 0 {
				return sets, fmt.Errorf("backend servers are on %d distinct hosts, at least %d are required", len(chosen), backendrpc.ReplicaCount)
			}
			chosen = append(chosen, best)
			replicaCounts[best]++
		}
	}
	return sets, nil
}

// chooseServer returns the least loaded server in the least used zone that
// shares no host with chosen, or -1.
func chooseServer(servers []backendrpc.LayoutServer, chosen, replicaCounts []int) int {
	best, bestZoneCount := -1, 0
	for index, server := range servers {
		zoneCount, isEligible := 0, !server.IsDrained
		for _, other := range chosen {
			isEligible = isEligible && other != index && (server.Host == "" || server.Host != servers[other].Host)
			if server.Zone == servers[other].Zone {
				zoneCount++
			}
		}
		if isEligible && (best < 0 || cmp.Or(zoneCount-bestZoneCount, replicaCounts[index]-replicaCounts[best]) < 0) {
			best, bestZoneCount = index, zoneCount
		}
	}
	return best
}

func sortSet(set backendrpc.ReplicaSet) backendrpc.ReplicaSet {
	slices.Sort(set[:])
	return set
}

// PlanTargets returns where each slot of layout belongs. It starts from the assignment of a new backend with the same
// servers. Within each window of consecutive slots that covers all distinct sets, it permutes the sets to keep replicas in place.
func PlanTargets(layout *backendrpc.Layout) (Assignment, error) {
	targets, err := assignSlots(layout.Servers)
	if err != nil {
		return targets, err
	}
	distinctSets := map[backendrpc.ReplicaSet]bool{}
	for slot := range targets {
		targets[slot] = sortSet(targets[slot])
		distinctSets[targets[slot]] = true
	}
	for start := 0; start < slotCount; start += len(distinctSets) {
		end := min(start+len(distinctSets), slotCount)
		matchSets(layout.Slots[start:end], targets[start:end])
	}
	return targets, nil
}

// matchSets permutes targets so that the pairs with the most servers in common are matched first.
func matchSets(slots []backendrpc.Slot, targets []backendrpc.ReplicaSet) {
	unused, isMatched := slices.Clone(targets), make([]bool, len(slots))
	for sharedCount := backendrpc.ReplicaCount; sharedCount >= 0; sharedCount-- {
		for index, slot := range slots {
			if isMatched[index] {
				continue
			}
			match := slices.IndexFunc(unused, func(set backendrpc.ReplicaSet) bool { return countSharedServers(slot.Replicas, set) == sharedCount })
			if match >= 0 {
				targets[index], isMatched[index] = unused[match], true
				unused = slices.Delete(unused, match, match+1)
			}
		}
	}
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
