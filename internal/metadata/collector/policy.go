package collector

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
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
	sealed, condemned, removed []clustermap.VolumeID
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
func buildPlan(current *clustermap.Map, counts *census, activity map[clustermap.VolumeID]volumeActivity, availableBytes int64, options *Options) plan {
	var result plan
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
			if counts.isRemovable(*volume) {
				result.removed = append(result.removed, volume.ID)
			}
		case !observed.isMeasured || counts.countedAt < observed.lastActive.Add(options.GracePeriod):
		case volume.State == clustermap.VolumeOpen && usage.storedBytes-usage.liveBytes < options.MinOpenGarbageBytes:
		case usage.getLiveRatio()*100 < float64(options.MaxLivePercent):
			candidates = append(candidates, usage)
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.getLiveRatio(), right.getLiveRatio()) })
	backlogLimit := max(options.RelocationBacklogBytes*int64(len(current.Members)), result.storedBytes/minBacklogDivisor)
	// A volume is freed only after its last piece has moved, so two copies of the backlog must fit, with a margin of 2.
	spaceLimit := availableBytes / 4
	for _, selected := range candidates {
		switch {
		case selected.volume.State == clustermap.VolumeOpen:
			// One at a time, so that writes have other open volumes until the controller replaces it.
			if len(result.sealed) == 0 {
				result.sealed = append(result.sealed, selected.volume.ID)
			}
		case selected.liveBytes == 0 || backlogBytes == 0 || backlogBytes < backlogLimit && backlogBytes+selected.liveBytes <= spaceLimit:
			result.condemned = append(result.condemned, selected.volume.ID)
			backlogBytes += selected.liveBytes
		}
	}
	return result
}

// applyPlan changes draft, which may be newer than the map of the plan.
func (p *plan) applyPlan(draft *clustermap.Draft) {
	for _, id := range p.sealed {
		draft.SealVolume(id)
	}
	for _, id := range p.condemned {
		draft.CondemnVolume(id)
	}
	draft.RemoveVolumes(p.removed...)
}
