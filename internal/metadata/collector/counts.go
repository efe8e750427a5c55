package collector

import (
	"math"
	"slices"

	"tenure/internal/cluster/clustermap"
)

// volumeCounts is the sum of usage reports. No removal of a volume depends on it: see confirmationTable.
type volumeCounts struct {
	// volumes omits those whose counts are all zero.
	volumes map[clustermap.VolumeID]volumeUsage
	// countedAt is the lowest of any report.
	countedAt clustermap.ClusterTime
	// mapVersion is the lowest of any reported shard.
	mapVersion clustermap.Version
	// isComplete is set if the reports cover every shard. isExact is clear if a shard that has moved is counted in the reports of two owners.
	isComplete, isExact bool
}

type volumeSet map[clustermap.VolumeID]bool

// usageTable sums, for each shard, the most recent report that includes it. A report outlasts the
// handoffs of its shards, so the counts do not need a moment without any. A report costs only what it changes.
type usageTable struct {
	byShard []*ownerCounts
	totals  map[clustermap.VolumeID]usageTotal
	// changed has the volumes whose totals takeChanges has yet to pass on.
	changed volumeSet
}

// ownerCounts is the latest of one owner's chain of reports.
type ownerCounts struct {
	// report has no volumes.
	report usageReport
	// volumes is sorted by ID. A removed volume stays as zeros, until those are half of the list.
	volumes      []volumeUsage
	removedCount int
	// shardCount counts the elements of usageTable.byShard that point here. The totals include volumes while it is positive.
	shardCount int
}

// usageTotal has sums, from which a report can be subtracted again.
type usageTotal struct {
	liveBytes, scanEntryCount, misplacedBytes int64
	// Hashing gives all owners the same groups, so the mean of their lifetimes stands for the longest.
	lifetimeSum, lifetimeCount    int64
	threeCopiesCount, cachedCount int64
}

func newUsageTable() *usageTable {
	return &usageTable{totals: map[clustermap.VolumeID]usageTotal{}, changed: volumeSet{}}
}

// recordReport returns false if report holds changes to one that t lacks.
func (t *usageTable) recordReport(report *usageReport) bool {
	var replaced []clustermap.ShardID
	for _, shard := range report.Shards {
		t.byShard = append(t.byShard, make([]*ownerCounts, max(0, int(shard.ID)+1-len(t.byShard)))...)
		if previous := t.byShard[shard.ID]; previous == nil || previous.report.CountedAt <= report.CountedAt {
			replaced = append(replaced, shard.ID)
		}
	}
	counts := t.findBase(report, replaced)
	if counts == nil || len(replaced) == 0 {
		return counts != nil
	}
	counts.report = usageReport{ID: report.ID, Shards: report.Shards, CountedAt: report.CountedAt}
	for _, id := range replaced {
		previous := t.byShard[id]
		t.byShard[id] = counts
		t.addReference(counts, 1)
		if previous != nil {
			t.addReference(previous, -1)
		}
	}
	for _, id := range report.RemovedVolumes {
		t.replaceUsage(counts, volumeUsage{ID: id})
	}
	for _, volume := range report.Volumes {
		t.replaceUsage(counts, volume)
	}
	if counts.removedCount += len(report.RemovedVolumes); counts.removedCount > len(counts.volumes)/2 {
		counts.volumes, counts.removedCount = slices.DeleteFunc(counts.volumes, func(volume volumeUsage) bool { return volume == volumeUsage{ID: volume.ID} }), 0
	}
	return true
}

// findBase returns nil, or the counts to which report applies. They are a copy if a shard outside replaced still needs them.
func (t *usageTable) findBase(report *usageReport, replaced []clustermap.ShardID) *ownerCounts {
	if report.BaseID == 0 {
		return &ownerCounts{volumes: make([]volumeUsage, 0, len(report.Volumes))}
	}
	index := slices.IndexFunc(t.byShard, func(base *ownerCounts) bool { return base != nil && base.report.ID == report.BaseID })
	if index < 0 {
		return nil
	}
	base, replacedCount := t.byShard[index], 0
	for _, id := range replaced {
		if t.byShard[id] == base {
			replacedCount++
		}
	}
	if replacedCount < base.shardCount {
		return &ownerCounts{volumes: slices.Clone(base.volumes)}
	}
	return base
}

// addReference changes the number of shards of counts by sign, which is 1 or -1.
func (t *usageTable) addReference(counts *ownerCounts, sign int) {
	if counts.shardCount += sign; counts.shardCount == max(sign, 0) {
		for _, volume := range counts.volumes {
			t.addUsage(volume, int64(sign))
		}
	}
}

func (t *usageTable) replaceUsage(counts *ownerCounts, volume volumeUsage) {
	if index, isFound := searchUsage(counts.volumes, volume.ID); isFound {
		t.addUsage(counts.volumes[index], -1)
		counts.volumes[index] = volume
	} else {
		counts.volumes = slices.Insert(counts.volumes, index, volume)
	}
	t.addUsage(volume, 1)
}

func (t *usageTable) addUsage(volume volumeUsage, sign int64) {
	total := t.totals[volume.ID]
	total.liveBytes, total.misplacedBytes = total.liveBytes+sign*volume.LiveBytes, total.misplacedBytes+sign*volume.MisplacedBytes
	if total.scanEntryCount += sign * volume.ScanEntryCount; volume.Lifetime > 0 {
		total.lifetimeSum, total.lifetimeCount = total.lifetimeSum+sign*int64(volume.Lifetime), total.lifetimeCount+sign
	}
	if volume.NeedsThreeCopies {
		total.threeCopiesCount += sign
	}
	if volume.HasCachedObjects {
		total.cachedCount += sign
	}
	if t.changed[volume.ID] = true; total == (usageTotal{}) {
		delete(t.totals, volume.ID)
	} else {
		t.totals[volume.ID] = total
	}
}

// takeChanges brings counts, which has received all earlier changes, up to date, and returns the volumes that it has changed.
func (t *usageTable) takeChanges(counts *volumeCounts, shardCount int) (changed volumeSet) {
	changed, t.changed = t.changed, volumeSet{}
	for id := range changed {
		if total, isCounted := t.totals[id]; isCounted {
			lifetime := clustermap.ClusterTime(total.lifetimeSum / max(total.lifetimeCount, 1))
			counts.volumes[id] = volumeUsage{
				id, total.liveBytes, total.scanEntryCount, lifetime, total.misplacedBytes, total.threeCopiesCount > 0, total.cachedCount > 0,
			}
		} else {
			delete(counts.volumes, id)
		}
	}
	counts.countedAt, counts.mapVersion, counts.isExact = clustermap.EndOfTime, math.MaxUint64, false
	if counts.isComplete = len(t.byShard) == shardCount && !slices.Contains(t.byShard, nil); !counts.isComplete {
		return changed
	}
	isAdded, countedShardCount := map[*ownerCounts]bool{}, 0
	for _, owner := range t.byShard {
		if isAdded[owner] {
			continue
		}
		isAdded[owner], counts.countedAt, countedShardCount = true, min(counts.countedAt, owner.report.CountedAt), countedShardCount+len(owner.report.Shards)
		for _, shard := range owner.report.Shards {
			counts.mapVersion = min(counts.mapVersion, shard.MapVersion)
		}
	}
	counts.isExact = countedShardCount == shardCount
	return changed
}

func hasCurrentEpoch(current *clustermap.Map, shard reportedShard) bool {
	return int(shard.ID) < len(current.Shards) && current.Shards[shard.ID].Epoch == shard.Epoch
}

func hasCurrentEpochs(current *clustermap.Map, shards []reportedShard) bool {
	return !slices.ContainsFunc(shards, func(shard reportedShard) bool { return !hasCurrentEpoch(current, shard) })
}
