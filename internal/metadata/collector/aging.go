package collector

import (
	"cmp"
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
)

const (
	// An open volume is aging once it has taken appends for 1/agingDivisor of the lifetime of its data.
	agingDivisor = 4
	// maxSealedDivisor is the ratio of all open volumes to the aging ones that one round seals.
	maxSealedDivisor = 4
	// The oldest 1/expiringDivisor of a class's volumes are left to their cutoff, and as many more as the class has open volumes.
	expiringDivisor = 8
)

// selectAgingVolumes returns open volumes to seal although they are not full. A volume is freed when its
// newest object expires, so at a low rate of writes it would otherwise hold expired data for most of its life.
func selectAgingVolumes(current *clustermap.Map, counts *volumeCounts, activity map[clustermap.VolumeID]volumeActivity) (aging []clustermap.VolumeID) {
	for volume := range current.Volumes.IterateVolumes(clustermap.VolumeOpen) {
		observed, lifetime := activity[volume.ID], counts.volumes[volume.ID].Lifetime
		// A smaller volume would be merged with others once it is sealed.
		isLarge := observed.storedBytes >= volume.CapacityBytes/smallVolumeDivisor
		if isLarge && lifetime > 0 && current.ClusterTime-observed.firstActive > lifetime/agingDivisor {
			aging = append(aging, volume.ID)
		}
	}
	return limitSeals(current, aging)
}

// limitSeals returns as many of the open volumes ids as one round may seal.
func limitSeals(current *clustermap.Map, ids []clustermap.VolumeID) []clustermap.VolumeID {
	return ids[:min(len(ids), max(current.Volumes.CountVolumes(clustermap.VolumeOpen)/maxSealedDivisor, 1))]
}

// deferCandidates separates the candidates that deferExpiring and deferScan remove.
func deferCandidates(candidates []candidate, tracker *volumeTracker) (selected, deferred []candidate) {
	selected = deferScan(deferExpiring(slices.Clone(candidates), tracker), &tracker.counts, tracker.options)
	isSelected := newVolumeSet(selected)
	return selected, slices.DeleteFunc(candidates, func(listed candidate) bool { return isSelected[listed.volume.ID] })
}

func newVolumeSet(candidates []candidate) volumeSet {
	ids := make(volumeSet, len(candidates))
	for _, listed := range candidates {
		ids[listed.volume.ID] = true
	}
	return ids
}

// deferExpiring removes the candidates that a cutoff will free next. Refreshes empty them in
// part, so a full cache would otherwise scan its index and copy objects just before it evicts them.
func deferExpiring(candidates []candidate, tracker *volumeTracker) []candidate {
	var openCounts [clustermap.ClassCount]int
	for volume := range tracker.current.Volumes.IterateVolumes(clustermap.VolumeOpen) {
		if volume.Class < clustermap.ClassCount {
			openCounts[volume.Class]++
		}
	}
	isUsed := tracker.current.ListUsedClasses()
	return slices.DeleteFunc(candidates, func(listed candidate) bool {
		class := listed.volume.Class
		if class >= clustermap.ClassCount || !isUsed[class] {
			return false
		}
		index, isExpiring := slices.BinarySearch(tracker.expiring[class], listed.volume.ID)
		return isExpiring && index < openCounts[class]+len(tracker.expiring[class])/expiringDivisor
	})
}

// deferScan removes the candidates whose scan of the index would free too little for the entries that it reads.
// One scan serves all volumes of the same groups, so the cost of several is estimated as the highest.
func deferScan(candidates []candidate, counts *volumeCounts, options *Options) []candidate {
	getCost := func(listed candidate) int64 {
		if listed.volume.State == clustermap.VolumeOpen {
			return 0
		}
		return counts.volumes[listed.volume.ID].ScanEntryCount * options.MinScanYieldBytes
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(getCost(left), getCost(right)) })
	var garbageBytes int64
	selectedCount := 0
	for index, listed := range candidates {
		if getCost(listed) > 0 {
			garbageBytes += listed.storedBytes - listed.liveBytes
		}
		if garbageBytes >= getCost(listed) {
			selectedCount = index + 1
		}
	}
	return candidates[:selectedCount]
}

// measureLag returns the longest time for which a volume has been condemned, or the counts
// for a new plan have been overdue. Both outlast a controller. startedAt stands in for a time that is not known.
func (o *Options) measureLag(current *clustermap.Map, plannedAt, startedAt clustermap.ClusterTime) time.Duration {
	oldest := cmp.Or(plannedAt, startedAt).Add(2*o.Interval + o.CallTimeout)
	for volume := range current.Volumes.IterateVolumes(clustermap.VolumeCondemned) {
		// A lost volume waits for an operator, and has an alert of its own.
		if !volume.Lost {
			oldest = min(oldest, cmp.Or(volume.StateSince, startedAt))
		}
	}
	return time.Duration(max(current.ClusterTime-oldest, 0)) * time.Millisecond
}
