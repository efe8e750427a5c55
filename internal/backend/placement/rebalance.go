package placement

import (
	"cmp"
	"slices"

	"tenure/internal/backend/backendrpc"
)

const (
	// MaxSetsPerServer bounds the replica sets that a plan creates, relative to the servers. Each set
	// costs heartbeats and observations, and adds pairs of servers whose joint failure stops its slots.
	MaxSetsPerServer = 2
	// invalidSetGain exceeds every difference of loads, so that the slots of an invalid set move first.
	invalidSetGain = 1 << 20
)

// PlanTargets returns where each slot of layout belongs: layout.Targets, or else a new plan. That starts from the present sets, and makes
// only moves that end a violation of the hosts, zones and drains, or reduce the sum of the squares of the servers' slot counts.
func PlanTargets(layout *backendrpc.Layout) (Assignment, error) {
	if len(layout.Targets) == slotCount {
		return Assignment(layout.Targets), nil
	}
	p, err := newPlanner(layout)
	if err != nil {
		return Assignment{}, err
	}
	for best := p.findBestMove(); best.slotCount > 0; best = p.findBestMove() {
		for range best.slotCount {
			p.assignSlot(p.chooseSlot(best.source, best.target), best.target)
		}
	}
	p.evenPrefixes()
	return p.targets, nil
}

// HasAvailableSet reports whether the servers of layout that are up and not drained are on enough hosts for a replica set.
func HasAvailableSet(layout *backendrpc.Layout) bool {
	_, err := completeSet(markDrained(layout.Servers, backendrpc.AvailabilitySilent), nil, make([]int, len(layout.Servers)))
	return err == nil
}

// markDrained returns a copy of servers in which IsDrained is also set for those with availability or a longer outage.
func markDrained(servers []backendrpc.LayoutServer, availability backendrpc.Availability) []backendrpc.LayoutServer {
	marked := slices.Clone(servers)
	for index, server := range servers {
		marked[index].IsDrained = server.IsDrained || server.Availability >= availability
	}
	return marked
}

// setUsage is a replica set, and the number of its slots.
type setUsage struct {
	members   backendrpc.ReplicaSet
	slotCount int
}

// move transfers slotCount slots. A higher score is better.
type move struct {
	source, target backendrpc.ReplicaSet
	slotCount      int
	score          float64
}

type planner struct {
	layout *backendrpc.Layout
	// receivers has IsDrained set for each server that may gain no slot, and holders for each that may keep none.
	receivers, holders []backendrpc.LayoutServer
	// zoneCount is the number of zones that a valid set spans.
	zoneCount   int
	maxSetCount int
	targets     Assignment
	sets        []setUsage
	// loads holds, by slot, each server's replicas of that slot and of the earlier ones. Few shards or logs use only such a prefix.
	loads [slotCount][]int
}

// newPlanner disregards the availability of the servers if too few hosts would remain.
func newPlanner(layout *backendrpc.Layout) (*planner, error) {
	p := &planner{layout: layout, receivers: layout.Servers, holders: layout.Servers}
	for index := range p.loads {
		p.loads[index] = make([]int, len(layout.Servers))
	}
	if HasAvailableSet(layout) {
		p.receivers, p.holders = markDrained(layout.Servers, backendrpc.AvailabilitySilent), markDrained(layout.Servers, backendrpc.AvailabilityDown)
	}
	example, err := completeSet(p.receivers, nil, p.getLoads())
	if err != nil {
		return nil, err
	}
	p.zoneCount = countZones(layout.Servers, example)
	for _, server := range p.holders {
		if !server.IsDrained {
			p.maxSetCount += MaxSetsPerServer
		}
	}
	for index, slot := range &layout.Slots {
		p.targets[index] = slot.Replicas
		p.countSlot(index, 1)
	}
	return p, nil
}

func (p *planner) getLoads() []int { return p.loads[slotCount-1] }

func (p *planner) findSet(members backendrpc.ReplicaSet) int {
	return slices.IndexFunc(p.sets, func(set setUsage) bool { return set.members == members })
}

// countSlot adds delta to the counts of the target of the slot at slotIndex.
func (p *planner) countSlot(slotIndex, delta int) {
	members := p.targets[slotIndex]
	for _, loads := range p.loads[slotIndex:] {
		for _, serverIndex := range members {
			loads[serverIndex] += delta
		}
	}
	if index := p.findSet(members); index < 0 {
		p.sets = append(p.sets, setUsage{members: members, slotCount: delta})
	} else if p.sets[index].slotCount += delta; p.sets[index].slotCount == 0 {
		p.sets = slices.Delete(p.sets, index, index+1)
	}
}

func (p *planner) assignSlot(slotIndex int, target backendrpc.ReplicaSet) {
	p.countSlot(slotIndex, -1)
	p.targets[slotIndex] = target
	p.countSlot(slotIndex, 1)
}

func countZones(servers []backendrpc.LayoutServer, set backendrpc.ReplicaSet) (zoneCount int) {
	for position, serverIndex := range set {
		if !slices.ContainsFunc(set[:position], func(other int) bool { return servers[other].Zone == servers[serverIndex].Zone }) {
			zoneCount++
		}
	}
	return zoneCount
}

func (p *planner) isValidSet(servers []backendrpc.LayoutServer, set backendrpc.ReplicaSet) bool {
	for position, serverIndex := range set {
		if !canJoinSet(servers, set[:position], serverIndex) {
			return false
		}
	}
	return countZones(servers, set) >= p.zoneCount
}

func sumLoads(loads []int, set backendrpc.ReplicaSet) int {
	return loads[set[0]] + loads[set[1]] + loads[set[2]]
}

// findBestMove returns the zero move if none improves the plan. It considers each existing set as a target,
// and each that results from replacing some members of the source by the least loaded servers.
func (p *planner) findBestMove() (best move) {
	existing := slices.DeleteFunc(slices.Clone(p.sets), func(set setUsage) bool { return !p.isValidSet(p.receivers, set.members) })
	slices.SortStableFunc(existing, func(left, right setUsage) int {
		return cmp.Compare(sumLoads(p.getLoads(), left.members), sumLoads(p.getLoads(), right.members))
	})
	minLoad := slotCount
	for index, server := range p.receivers {
		if !server.IsDrained {
			minLoad = min(minLoad, p.getLoads()[index])
		}
	}
	for _, source := range p.sets {
		sourceLoad := sumLoads(p.getLoads(), source.members)
		if !p.isValidSet(p.holders, source.members) {
			sourceLoad += invalidSetGain
		} else if !slices.ContainsFunc(source.members[:], func(serverIndex int) bool { return p.getLoads()[serverIndex] > minLoad+1 }) {
			continue
		}
		for _, target := range existing {
			if sumLoads(p.getLoads(), target.members) >= sourceLoad {
				break
			}
			p.considerMove(&best, source, sourceLoad, target.members, true)
		}
		for _, target := range p.listReplacements(source.members) {
			p.considerMove(&best, source, sourceLoad, target, false)
		}
	}
	return best
}

// listReplacements returns a valid new set for each proper subset of the members of source that one can include.
func (p *planner) listReplacements(source backendrpc.ReplicaSet) (targets []backendrpc.ReplicaSet) {
	for keptMask := range 1<<backendrpc.ReplicaCount - 1 {
		kept := make([]int, 0, backendrpc.ReplicaCount)
		for position, serverIndex := range source {
			if keptMask>>position&1 == 1 {
				kept = append(kept, serverIndex)
			}
		}
		if target, err := completeSet(p.receivers, kept, p.getLoads()); err == nil && p.isValidSet(p.receivers, target) && p.findSet(sortSet(target)) < 0 {
			targets = append(targets, sortSet(target))
		}
	}
	return targets
}

// considerMove replaces best if the move to target gains more for each replica that it copies.
// At maxSetCount, a new set must take all slots of source.
func (p *planner) considerMove(best *move, source setUsage, sourceLoad int, target backendrpc.ReplicaSet, isExisting bool) {
	candidate, copyCount := move{source: source.members, target: target, slotCount: 1}, backendrpc.ReplicaCount-countSharedServers(source.members, target)
	if !isExisting && len(p.sets) >= p.maxSetCount {
		candidate.slotCount = source.slotCount
	}
	gain := sourceLoad - sumLoads(p.getLoads(), target) - copyCount*candidate.slotCount
	if gain <= 0 {
		return
	}
	candidate.score = float64(gain) / float64(copyCount)
	if isExisting {
		candidate.score++ // Otherwise servers that join together would form no set of their own.
	}
	if candidate.score > best.score {
		*best = candidate
	}
}

// chooseSlot returns the slot of source whose move to target copies the fewest replicas, and then leaves the prefixes most even.
func (p *planner) chooseSlot(source, target backendrpc.ReplicaSet) (bestIndex int) {
	copyCount, gain, bestGain, bestShared := backendrpc.ReplicaCount-countSharedServers(source, target), 0.0, 0.0, -backendrpc.ReplicaCount-1
	for index := slotCount - 1; index >= 0; index-- {
		gain += float64(sumLoads(p.loads[index], source)-sumLoads(p.loads[index], target)-copyCount) / float64(index+1)
		if p.targets[index] != source {
			continue
		}
		present := p.layout.Slots[index].Replicas
		if shared := countSharedServers(present, target) - countSharedServers(present, source); shared > bestShared || shared == bestShared && gain > bestGain {
			bestIndex, bestGain, bestShared = index, gain, shared
		}
	}
	return bestIndex
}
