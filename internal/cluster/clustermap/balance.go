package clustermap

import (
	"cmp"
	"slices"
)

// GetWeight returns the number of typical shards that the shard counts for in placement.
func (s *Shard) GetWeight() int { return 1 + int(s.ExtraWeight) }

// SetExtraWeight sets Shard.ExtraWeight.
func (d *Draft) SetExtraWeight(id ShardID, extraWeight uint16) {
	if d.Shards[id].ExtraWeight != extraWeight {
		d.editShard(id).ExtraWeight = extraWeight
	}
}

// memberLoads holds the total weight of the shards that each of a set of members has or will receive.
type memberLoads struct {
	members []IncarnationID
	weights []int
}

func (d *Draft) measureLoads(members []IncarnationID) memberLoads {
	weights := make(map[IncarnationID]int, len(members))
	for _, shard := range d.Shards {
		if !shard.Releasing {
			weights[shard.Owner] += shard.GetWeight()
		}
	}
	loads := memberLoads{members: members, weights: make([]int, len(members))}
	for index, member := range members {
		loads.weights[index] = weights[member]
	}
	d.GrowthLimit.addHandicaps(loads)
	return loads
}

// GrowthLimit lets a member with few shards approach its share in steps. The zero value sets no limit.
type GrowthLimit struct {
	// BaseWeights has the total weight of each member's shards at the start of the step.
	BaseWeights map[IncarnationID]int
	// Step is about the weight that a member may gain on the median one.
	Step int
}

// addHandicaps counts the part of each member's deficit that must wait for a later step as load. So such a member
// still takes its equal part of the shards that lose their owner, and never prevents their assignment.
func (g GrowthLimit) addHandicaps(loads memberLoads) {
	if g.Step == 0 {
		return
	}
	bases := make([]int, len(loads.members))
	for index, member := range loads.members {
		bases[index] = g.BaseWeights[member]
	}
	median := slices.Sorted(slices.Values(bases))[len(bases)/2]
	for index, base := range bases {
		loads.weights[index] += max(0, median-base-g.Step-1) // A difference of 1 causes no move.
	}
}

func (l memberLoads) addToLeastLoaded(weight int) IncarnationID {
	index := slices.Index(l.weights, slices.Min(l.weights))
	l.weights[index] += weight
	return l.members[index]
}

// listHeaviestFirst returns the shards for which isSelected is true, by descending weight and then by ID.
func (d *Draft) listHeaviestFirst(isSelected func(Shard) bool) (ids []ShardID) {
	for index, shard := range d.Shards {
		if isSelected(shard) {
			ids = append(ids, ShardID(index))
		}
	}
	slices.SortStableFunc(ids, func(left, right ShardID) int {
		return cmp.Compare(d.Shards[right].ExtraWeight, d.Shards[left].ExtraWeight)
	})
	return ids
}

// AssignShards gives each shard without an owner to the least loaded of targets, which are members. It waits for the end of a restore (R51).
func (d *Draft) AssignShards(targets []IncarnationID) {
	if len(targets) == 0 || d.CountUnrestoredShards() > 0 {
		return
	}
	loads := d.measureLoads(targets)
	for _, id := range d.listHeaviestFirst(func(shard Shard) bool { return shard.Owner == 0 }) {
		shard := d.editShard(id)
		shard.Owner, shard.Epoch = loads.addToLeastLoaded(shard.GetWeight()), d.Version
	}
}

// findLightestShard returns the index of owner's lightest shard that is not being released, or -1.
// With isOpened, it ignores the shards that are still being opened.
func (d *Draft) findLightestShard(owner IncarnationID, isOpened bool) int {
	lightest := -1
	for index, shard := range d.Shards {
		if shard.Owner != owner || shard.Releasing || isOpened && shard.Source.Kind != SourceOpened {
			continue
		}
		if shard.ExtraWeight == 0 {
			return index
		}
		if lightest < 0 || shard.ExtraWeight < d.Shards[lightest].ExtraWeight {
			lightest = index
		}
	}
	return lightest
}

// selectBalancingMove returns the index in loads of the most loaded member that has a shard lighter than its excess
// over the least loaded member, and that shard's index. Each such move lowers the variance, so balancing terminates.
// It returns false if there is no such member, or if that member is still opening the shard.
func (d *Draft) selectBalancingMove(loads memberLoads) (memberIndex, shardIndex int, found bool) {
	weights, lowestWeight := slices.Clone(loads.weights), slices.Min(loads.weights)
	for {
		memberIndex = slices.Index(weights, slices.Max(weights))
		owner, excess := loads.members[memberIndex], weights[memberIndex]-lowestWeight
		if excess <= 1 {
			return 0, 0, false
		}
		if index := d.findLightestShard(owner, false); index >= 0 && d.Shards[index].GetWeight() < excess {
			shardIndex = d.findLightestShard(owner, true)
			return memberIndex, shardIndex, shardIndex >= 0 && d.Shards[shardIndex].ExtraWeight == d.Shards[index].ExtraWeight
		}
		weights[memberIndex] = lowestWeight
	}
}

// RequestReleases starts the moves that empty the members that are dedicated or not eligible, and that even out the
// weights of targets. It moves the lightest shards, so a hot shard is rarely paused. At most moveLimit shards are between release
// and open, except that an isolated or slow member releases all at once.
func (d *Draft) RequestReleases(targets []IncarnationID, moveLimit int) {
	if len(targets) == 0 {
		return
	}
	loads := d.measureLoads(targets)
	releasingCount, openingCount := 0, 0
	for _, id := range d.listHeaviestFirst(func(shard Shard) bool { return shard.Releasing || shard.Source.Kind != SourceOpened }) {
		if shard := d.Shards[id]; shard.Releasing || shard.Owner == 0 {
			releasingCount++
			loads.addToLeastLoaded(shard.GetWeight())
		} else if slices.Contains(targets, shard.Owner) {
			openingCount++
		}
	}
	releaseShard := func(index int) {
		d.editShard(ShardID(index)).Releasing = true
		loads.addToLeastLoaded(d.Shards[index].GetWeight())
		releasingCount++
	}
	for _, member := range d.Members {
		// One release is always allowed, so that a shard that cannot be opened does not block a drain.
		for (!member.IsEligible() || member.Dedicated) && (member.Isolated || member.Slow || releasingCount == 0 || releasingCount+openingCount < moveLimit) {
			index := d.findLightestShard(member.Incarnation, true)
			if index < 0 {
				break
			}
			releaseShard(index)
		}
	}
	for releasingCount+openingCount < moveLimit {
		memberIndex, shardIndex, found := d.selectBalancingMove(loads)
		if !found {
			break
		}
		releaseShard(shardIndex)
		loads.weights[memberIndex] -= d.Shards[shardIndex].GetWeight()
	}
}
