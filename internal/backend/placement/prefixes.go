package placement

import (
	"slices"

	"tenure/internal/backend/backendrpc"
)

// maxPrefixSpread is the difference between two servers' loads in a prefix above which slots are exchanged.
const maxPrefixSpread = 3

// evenPrefixLengths has the usual numbers of logs and shards that are far below slotCount.
var evenPrefixLengths = []int{8, 16, 24, 32, 64}

// evenPrefixes exchanges the targets of slots, which changes neither the sets nor the total loads.
func (p *planner) evenPrefixes() {
	start := 0
	for _, length := range evenPrefixLengths {
		for p.measureSpread(length) > maxPrefixSpread {
			inner, outer := p.findBestExchange(start, length)
			if inner < 0 {
				break
			}
			innerSet, outerSet := p.targets[inner], p.targets[outer]
			p.assignSlot(inner, outerSet)
			p.assignSlot(outer, innerSet)
		}
		start = length
	}
}

func (p *planner) measureSpread(length int) int {
	var loads []int
	for index, server := range p.receivers {
		if !server.IsDrained {
			loads = append(loads, p.loads[length-1][index])
		}
	}
	return slices.Max(loads) - slices.Min(loads)
}

// findBestExchange returns a slot in [start, length) and a later one whose exchange evens that prefix most for each added copy, or -1.
func (p *planner) findBestExchange(start, length int) (bestInner, bestOuter int) {
	loads, bestScore := p.loads[length-1], 0.0
	countCopies := func(slotIndex int, target backendrpc.ReplicaSet) int {
		return backendrpc.ReplicaCount - countSharedServers(p.layout.Slots[slotIndex].Replicas, target)
	}
	bestInner = -1
	for inner := start; inner < length; inner++ {
		for outer := length; outer < slotCount; outer++ {
			innerSet, outerSet := p.targets[inner], p.targets[outer]
			gain := sumLoads(loads, innerSet) - sumLoads(loads, outerSet) - (backendrpc.ReplicaCount - countSharedServers(innerSet, outerSet))
			if gain <= 0 || !p.isValidSet(p.receivers, innerSet) || !p.isValidSet(p.receivers, outerSet) {
				continue
			}
			addedCount := countCopies(inner, outerSet) + countCopies(outer, innerSet) - countCopies(inner, innerSet) - countCopies(outer, outerSet)
			if score := float64(gain) / float64(1+max(0, addedCount)); score > bestScore {
				bestInner, bestOuter, bestScore = inner, outer, score
			}
		}
	}
	return bestInner, bestOuter
}
