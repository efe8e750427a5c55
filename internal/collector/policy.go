package collector

import (
	"cmp"
	"slices"

	"tenure/internal/clustermap"
)

// minBacklogDivisor is the ratio of all stored bytes to the lowest limit of the relocation backlog.
const minBacklogDivisor = 20

// volumeActivity is what the planner has observed of one volume.
type volumeActivity struct {
	// storedBytes is the size of the larger replica.
	storedBytes int64
	// isMeasured is set once a replica has reported its size.
	isMeasured bool
	// lastActive is when the volume was first seen, last grew, or was last in an upload report.
	lastActive clustermap.ClusterTime
}

// plan is the change that one round of the planner makes to the map.
type plan struct {
	// nextStates has the state to which each listed volume advances.
	nextStates  map[clustermap.VolumeID]clustermap.VolumeState
	hasRemovals bool
	// The totals over all volumes.
	storedBytes, liveBytes int64
}

type candidate struct {
	volume                 *clustermap.Volume
	storedBytes, liveBytes int64
}

func (c candidate) getLiveRatio() float64 {
	return float64(c.liveBytes) / float64(max(c.storedBytes, 1))
}

// buildPlan selects the volumes to collect, lowest share of live bytes first. The
// limited backlog lets the others lose more data while relocation is the bottleneck.
func buildPlan(current *clustermap.Map, counts *census, activity map[clustermap.VolumeID]volumeActivity, options *Options) plan {
	result := plan{nextStates: map[clustermap.VolumeID]clustermap.VolumeState{}}
	var candidates []candidate
	var backlogBytes int64
	for index := range current.Volumes {
		volume := &current.Volumes[index]
		observed := activity[volume.ID]
		usage := candidate{volume, observed.storedBytes, counts.liveBytes[volume.ID]}
		result.storedBytes, result.liveBytes = result.storedBytes+usage.storedBytes, result.liveBytes+usage.liveBytes
		switch {
		case volume.State == clustermap.VolumeCondemned:
			backlogBytes += usage.liveBytes
			result.hasRemovals = result.hasRemovals || counts.isRemovable(*volume)
		case !observed.isMeasured || counts.countedAt < observed.lastActive.Add(options.GracePeriod):
		case volume.State == clustermap.VolumeOpen && usage.storedBytes-usage.liveBytes < options.MinOpenGarbageBytes:
		case usage.getLiveRatio()*100 < float64(options.MaxLivePercent):
			candidates = append(candidates, usage)
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.getLiveRatio(), right.getLiveRatio()) })
	backlogLimit := max(options.RelocationBacklogBytes*int64(len(current.Members)), result.storedBytes/minBacklogDivisor)
	hasSealed := false
	for _, selected := range candidates {
		switch {
		case selected.volume.State == clustermap.VolumeOpen:
			// One at a time, so that writes have other open volumes until the controller replaces it.
			if !hasSealed {
				result.nextStates[selected.volume.ID], hasSealed = clustermap.VolumeSealed, true
			}
		case selected.liveBytes == 0 || backlogBytes < backlogLimit:
			result.nextStates[selected.volume.ID] = clustermap.VolumeCondemned
			backlogBytes += selected.liveBytes
		}
	}
	return result
}

// applyPlan changes draft, which may be newer than the map of the plan and the census.
func (p *plan) applyPlan(draft *clustermap.Map, counts *census) (condemnedCount, removedCount int) {
	previousCount := len(draft.Volumes)
	draft.Volumes = slices.DeleteFunc(draft.Volumes, counts.isRemovable)
	for index := range draft.Volumes {
		volume := &draft.Volumes[index]
		if next := p.nextStates[volume.ID]; next > volume.State {
			volume.State, volume.ChangedAt = next, draft.Version
			if next == clustermap.VolumeCondemned {
				condemnedCount++
			}
		}
	}
	return condemnedCount, previousCount - len(draft.Volumes)
}
