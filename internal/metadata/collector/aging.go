package collector

import (
	"slices"
	"time"

	"tenure/internal/cluster/clustermap"
)

// maxSealedDivisor is the ratio of all open volumes to the aging ones that one round seals.
const maxSealedDivisor = 4

// selectAgingVolumes returns open volumes to seal although they are not full. A volume is freed when its
// newest object expires, so at a low rate of writes it would otherwise hold expired data for most of its life.
func selectAgingVolumes(current *clustermap.Map, counts *census, activity map[clustermap.VolumeID]volumeActivity, options *Options) (aging []clustermap.VolumeID) {
	openCount := 0
	for index := range current.Volumes {
		if volume := &current.Volumes[index]; volume.State == clustermap.VolumeOpen {
			if openCount++; counts.isAging[volume.ID] && activity[volume.ID].storedBytes >= options.MinOpenGarbageBytes {
				aging = append(aging, volume.ID)
			}
		}
	}
	return aging[:min(len(aging), max(openCount/maxSealedDivisor, 1))]
}

// deferScan removes the candidates that need a scan of the index, unless they free enough to pay for it.
func deferScan(candidates []candidate, counts *census, options *Options) []candidate {
	needsScan := func(listed candidate) bool {
		return listed.liveBytes > 0 && listed.volume.State != clustermap.VolumeOpen
	}
	var garbageBytes int64
	for _, listed := range candidates {
		if needsScan(listed) {
			garbageBytes += listed.storedBytes - listed.liveBytes
		}
	}
	if garbageBytes >= counts.entryCount*options.MinScanYieldBytes {
		return candidates
	}
	return slices.DeleteFunc(candidates, needsScan)
}

// lagTracker measures how far reclamation is behind. Its zero value is ready to use.
type lagTracker struct {
	// countedAt is the time of the last round that had the counts of every shard, or of the first round.
	countedAt   clustermap.ClusterTime
	condemnedAt map[clustermap.VolumeID]clustermap.ClusterTime
}

// measureLag returns the longest time for which a volume has been seen condemned, or counts have been missing.
func (l *lagTracker) measureLag(current *clustermap.Map, hasCounts bool) time.Duration {
	if hasCounts || l.condemnedAt == nil {
		l.countedAt = current.ClusterTime
	}
	oldest, condemnedAt := l.countedAt, map[clustermap.VolumeID]clustermap.ClusterTime{}
	for index := range current.Volumes {
		if volume := &current.Volumes[index]; volume.State == clustermap.VolumeCondemned {
			since, isKnown := l.condemnedAt[volume.ID]
			if !isKnown {
				since = current.ClusterTime
			}
			condemnedAt[volume.ID], oldest = since, min(oldest, since)
		}
	}
	l.condemnedAt = condemnedAt
	return time.Duration(current.ClusterTime-oldest) * time.Millisecond
}
