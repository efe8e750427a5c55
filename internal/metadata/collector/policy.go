package collector

import (
	"cmp"
	"math"
	"slices"

	"tenure/internal/cluster/clustermap"
)

const (
	// minBacklogDivisor is the ratio of all stored bytes to the lowest limit of the relocation backlog.
	minBacklogDivisor = 20
	// Space is short while the used bytes exceed the free bytes by a factor of shortageDivisor.
	shortageDivisor = 16
	// While space is short, a volume is collected if it is less than shortageLivePercent live, or has less than shortagePeakPercent of the
	// live bytes that it once had. Checksums and padding count as garbage, so the first limit alone could not be closer to 100.
	shortageLivePercent = 95
	shortagePeakPercent = 99
	// shortageBacklogDivisor is the ratio of all stored bytes to the backlog of such volumes. Until one is removed, its copies and its added headroom
	// take twice its size from clients. So a backlog of the free space's size would prolong the shortage, and with it the copying (bug 1106).
	shortageBacklogDivisor = 2 * shortageDivisor
	// A sealed volume is small if it stores less than 1/smallVolumeDivisor of its capacity. Small volumes are merged once
	// there are more than minSmallVolumeCount, and they are more than 1/smallVolumeShareDivisor of all, since each merge costs a scan.
	smallVolumeDivisor      = 8
	minSmallVolumeCount     = 16
	smallVolumeShareDivisor = 20
	// conversionSpaceDivisor is the ratio of the free space to the misplaced bytes that one scan relocates, in up to three copies.
	conversionSpaceDivisor = 8
	// maxScannedEntriesPerMerge keeps the restarts of a large cluster, each of which seals volumes early, from causing scans of its whole index.
	maxScannedEntriesPerMerge = 1_000_000
)

// storageSpace is the sum over the storage servers that answered.
type storageSpace struct {
	usedBytes, freeBytes int64
	// servers has the usable servers.
	servers map[string]serverSpace
	// relocatableBytes is how much relocation can write, with its copies on different hosts. It includes the headroom.
	relocatableBytes int64
	// exclusiveBytes is the part of relocatableBytes that neither clients nor repair can take.
	exclusiveBytes int64
	// isUnusable is set for the servers that did not answer, or can get no volume.
	isUnusable map[string]bool
	// serverHosts has the host of each other server, and hostBytes the space of each host, with its headroom.
	serverHosts map[string]string
	hostBytes   map[string]int64
}

// getConversionLimit returns the misplaced bytes that one scan may relocate.
func (s storageSpace) getConversionLimit(current *clustermap.Map) int64 {
	if s.isShort(current) {
		return 0
	}
	return s.freeBytes / conversionSpaceDivisor
}

func (s storageSpace) isShort(current *clustermap.Map) bool {
	return current.StorageFull || s.freeBytes < s.usedBytes/shortageDivisor
}

// plan is the change that one round of the planner makes to the map.
type plan struct {
	sealed, condemned []clustermap.VolumeID
	conversion        conversionPlan
	// The totals over all volumes.
	storedBytes, liveBytes int64
	// surplus counts as free only what this plan or a later one frees. It may be nil.
	surplus *diskSurplus
	// relocatingBytes is the sum of getRelocatingBytes over the volumes that are condemned once the plan is applied.
	relocatingBytes int64
}

type candidate struct {
	volume                 *clustermap.Volume
	storedBytes, liveBytes int64
}

func (c candidate) getLiveRatio() float64 {
	return float64(c.liveBytes) / float64(max(c.storedBytes, 1))
}

// getRelocatingBytes returns the most space that the volume's collection takes for a while, in its servers' headroom and in copies.
func (c candidate) getRelocatingBytes() int64 {
	if c.liveBytes == 0 {
		return 0
	}
	return 2 * c.storedBytes * int64(len(c.volume.Replicas))
}

func (c candidate) isSmall() bool {
	return c.volume.State == clustermap.VolumeSealed && c.storedBytes < c.volume.CapacityBytes/smallVolumeDivisor
}

// hasEnoughGarbage reports whether collecting the volume is worth its relocation.
func (c candidate) hasEnoughGarbage(peakLiveBytes int64, isSpaceShort bool, options *Options) bool {
	if isSpaceShort && c.storedBytes > 0 && (c.getLiveRatio()*100 < shortageLivePercent && c.volume.State == clustermap.VolumeSealed || c.liveBytes*100 < peakLiveBytes*shortagePeakPercent) {
		return true
	}
	minGarbageBytes := options.MinOpenGarbageBytes
	if isSpaceShort {
		minGarbageBytes = min(minGarbageBytes, c.volume.CapacityBytes/smallVolumeDivisor)
	}
	return c.getLiveRatio()*100 < float64(options.MaxLivePercent) && (c.volume.State != clustermap.VolumeOpen || c.storedBytes-c.liveBytes >= minGarbageBytes)
}

// buildPlan selects the volumes to collect, lowest share of live bytes first. The
// limited backlog lets the others lose more data while relocation is the bottleneck.
func buildPlan(tracker *volumeTracker, space storageSpace) plan {
	current, counts, activity, options := tracker.current, &tracker.counts, tracker.activity, tracker.options
	tracker.indexChanges(space.isShort(current))
	result, watched := plan{storedBytes: tracker.storedBytes, liveBytes: tracker.liveBytes}, tracker.listWatched()
	var candidates, small []candidate
	var backlogBytes int64
	budget := degradedBudget{space: space, isSpaceShort: space.isShort(current), hostBytes: space.hostBytes}
	result.conversion = planConversion(current, watched, counts, space.getConversionLimit(current))
	// Copying a cache's objects is no answer to a shortage: eviction frees the same space at no cost, and would soon free the copies too.
	isCacheClass := listCacheClasses(current)
	isUrgent := func(listed candidate) bool {
		return budget.isSpaceShort && (listed.liveBytes == 0 || listed.volume.Class >= clustermap.ClassCount || !isCacheClass[listed.volume.Class])
	}
	var urgent, blocked, others []candidate
	for _, volume := range watched {
		observed := activity[volume.ID]
		usage := observed.indexed
		switch {
		case volume.State == clustermap.VolumeCondemned:
			if !volume.Lost { // Its live bytes may wait for an operator, and must not keep other volumes from being collected.
				backlogBytes += usage.liveBytes
				budget.chargeVolume(usage)
			}
		case !observed.isMeasured && (volume.State == clustermap.VolumeOpen || usage.liveBytes > 0):
			// A sealed volume without live bytes needs no size, which its servers may never report again.
		case counts.countedAt < observed.lastActive.Add(options.GracePeriod):
		case result.conversion.isBlocked[volume.ID]:
			blocked = append(blocked, usage)
		case isUrgent(usage) && usage.hasEnoughGarbage(observed.peakLiveBytes, true, options):
			urgent = append(urgent, usage)
		case usage.hasEnoughGarbage(observed.peakLiveBytes, false, options):
			candidates = append(candidates, usage)
		case usage.isSmall():
			small = append(small, usage)
		default:
			others = append(others, usage)
		}
	}
	candidates, deferred := deferCandidates(candidates, tracker)
	result.measureSpace(tracker, space, deferred)
	candidates = slices.Concat(candidates, result.selectEvicted(tracker, slices.Concat(deferred, others)), urgent)
	if len(small) > max(minSmallVolumeCount, current.Volumes.CountVolumes()/smallVolumeShareDivisor) && isMergeWorthItsScan(small, counts) {
		candidates = append(candidates, small...)
	}
	candidates = append(candidates, blocked...)
	result.selectCandidates(tracker, candidates, backlogBytes, &budget)
	result.sealed = append(result.sealed, selectAgingVolumes(current, counts, activity)...)
	result.sealed = append(result.sealed, limitSeals(current, result.conversion.open)...)
	return result
}

// measureSpace sets the surplus. A server reports the headroom for a volume until a moment after its removal, so the previous plan's relocations count too.
func (p *plan) measureSpace(tracker *volumeTracker, space storageSpace, deferred []candidate) {
	garbage := sumGarbage(tracker, deferred)
	p.relocatingBytes, garbage.relocatingBytes = garbage.relocatingBytes, max(garbage.relocatingBytes, tracker.relocatingBytes)
	p.surplus = measureSurplus(tracker, space, garbage)
}

// selectEvicted returns those of unselected that caches have left, if their space is needed. Eviction has made that garbage in order to free it.
func (p *plan) selectEvicted(tracker *volumeTracker, unselected []candidate) []candidate {
	if p.surplus == nil || p.surplus.certainBytes >= p.surplus.drainBytes {
		return nil
	}
	return slices.DeleteFunc(unselected, func(listed candidate) bool {
		observed := tracker.activity[listed.volume.ID]
		return !observed.isLeftByCaches() || !listed.hasEnoughGarbage(observed.peakLiveBytes, true, tracker.options)
	})
}

// selectCandidates seals or condemns as many of candidates as fit beside backlogBytes.
func (p *plan) selectCandidates(tracker *volumeTracker, candidates []candidate, backlogBytes int64, budget *degradedBudget) {
	current, options, space := tracker.current, tracker.options, budget.space
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.getLiveRatio(), right.getLiveRatio()) })
	backlogLimit := max(options.RelocationBacklogBytes*int64(len(current.Members)), p.storedBytes/minBacklogDivisor)
	// A volume is freed only after its last piece has moved, so the backlog must fit, or no space would ever be freed again.
	// The margin is for failed appends, and is smaller for a single volume. A pending repair may take its space first.
	spaceLimit, singleVolumeLimit := max(space.relocatableBytes-tracker.sumRepairBytes(space), space.exclusiveBytes)/2, space.relocatableBytes/4*3
	relocatingLimit := int64(math.MaxInt64)
	if p.surplus != nil && !budget.isSpaceShort && len(listCaches(current)) > 0 { // More would evict them.
		relocatingLimit = max(p.surplus.certainBytes, 0) + p.surplus.relocationSlackBytes
	}
	for _, selected := range candidates {
		if budget.isSpaceShort && selected.getLiveRatio()*100 >= float64(options.MaxLivePercent) {
			backlogLimit = min(backlogLimit, p.storedBytes/shortageBacklogDivisor)
		}
		switch {
		case selected.volume.State == clustermap.VolumeOpen:
			// One at a time, so that writes have other open volumes until the planner replaces it.
			if len(p.sealed) == 0 {
				p.sealed = append(p.sealed, selected.volume.ID)
			}
		case selected.liveBytes == 0 || backlogBytes == 0 && selected.liveBytes <= singleVolumeLimit ||
			backlogBytes < backlogLimit && backlogBytes+selected.liveBytes <= spaceLimit && p.relocatingBytes+selected.getRelocatingBytes() <= relocatingLimit:
			if budget.allowsVolume(selected) {
				p.condemned = append(p.condemned, selected.volume.ID)
				backlogBytes, p.relocatingBytes = backlogBytes+selected.liveBytes, p.relocatingBytes+selected.getRelocatingBytes()
				budget.chargeVolume(selected)
			}
		}
	}
}

// isMergeWorthItsScan estimates the scan for all of small as the longest for any, as deferScan does.
func isMergeWorthItsScan(small []candidate, counts *volumeCounts) bool {
	return !slices.ContainsFunc(small, func(listed candidate) bool {
		return counts.volumes[listed.volume.ID].ScanEntryCount > int64(len(small))*maxScannedEntriesPerMerge
	})
}

// applyPlan changes draft, which may be newer than the map of the plan.
func (p *plan) applyPlan(draft *clustermap.Draft) {
	for _, id := range p.sealed {
		if !isLastOfThreeReplicas(&draft.Map, id) {
			draft.SealVolume(id)
		}
	}
	p.conversion.applyConversion(draft)
	for _, id := range p.condemned {
		draft.CondemnVolume(id)
	}
}
