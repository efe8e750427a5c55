package collector

import (
	"log/slog"
	"maps"
	"slices"
	"sync"

	"tenure/internal/cluster/clustermap"
)

// confirmationTable holds, for each condemned volume, the shards that have confirmed that they do not point into it (R19).
// It is safe for concurrent use.
type confirmationTable struct {
	mutex       sync.Mutex
	isConfirmed map[clustermap.VolumeID][]bool
}

// recordReport adds the confirmations in report, and returns true if that completes those of a volume.
//
// A shard confirms a volume with a state that has no row of it, and after which the owner knew of the
// condemnation. Later owners know of it too, since their epochs are higher versions. So a confirmation stays true.
func (c *confirmationTable) recordReport(current *clustermap.Map, report *usageReport) (isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for volume := range current.Volumes.IterateVolumes(clustermap.VolumeCondemned) {
		if _, isCleared := slices.BinarySearch(report.ClearedVolumes, volume.ID); !isCleared {
			continue
		}
		if c.isConfirmed[volume.ID] == nil {
			c.isConfirmed[volume.ID] = make([]bool, len(current.Shards))
		}
		for _, shard := range report.Shards {
			if volume.ChangedAt <= shard.MapVersion && hasCurrentEpoch(current, shard) {
				c.isConfirmed[volume.ID][shard.ID] = true
			}
		}
		isComplete = isComplete || !slices.Contains(c.isConfirmed[volume.ID], false)
	}
	return isComplete
}

// listRemovable returns the volumes of current that every shard has confirmed, and forgets those that current lacks.
func (c *confirmationTable) listRemovable(current *clustermap.Map) (removable []clustermap.VolumeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(c.isConfirmed)) {
		if current.FindVolume(id) == nil {
			delete(c.isConfirmed, id)
		} else if !slices.Contains(c.isConfirmed[id], false) {
			removable = append(removable, id)
		}
	}
	return removable
}

// removeVolumes takes the confirmed volumes out of the map. It needs neither their sizes nor complete counts.
func (p *volumePlanner) removeVolumes() {
	current := p.Watcher.GetMap()
	if current == nil {
		return
	}
	removable := p.confirmations.listRemovable(current)
	if len(removable) == 0 || !p.isPlanner(current) {
		return
	}
	var removedCount int
	_, err := p.Submit(func(draft *clustermap.Draft) {
		previousCount := draft.Volumes.CountVolumes()
		draft.RemoveVolumes(removable...)
		removedCount = previousCount - draft.Volumes.CountVolumes()
	})
	if err != nil {
		p.recordFailure(slog.LevelInfo, "publishing removed volumes failed", err)
		return
	}
	p.counters.removedVolumeCount.Add(int64(removedCount))
	p.Logger.Info("removed collected volumes", "removed_count", removedCount)
}
