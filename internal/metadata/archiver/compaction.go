package archiver

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

const (
	// The newest runs are merged once they have mergeRatio times the entries of the largest. None counts as smaller than minRunEntryCount.
	mergeRatio       = 3
	minRunEntryCount = 256
	// maxRepackedBytes limits the bodies that one merge of a shard ships again, since the restore point waits for them. The next round continues.
	maxRepackedBytes = 1 << 30
)

// countMergedRuns returns the number of the newest runs of base that the next one replaces. That is all of them once in each period of keep,
// so that the bodies of deleted and expired objects leave the archive also while the shard is idle.
func countMergedRuns(id clustermap.ShardID, base *archive.Shard, now clustermap.ClusterTime, keep time.Duration) (count int) {
	// The shards' periods differ, so they do not merge in one round.
	const stepCount = 1021
	// A deleted body waits for two merges, a survey, keep and a pruning. Together those take at most three times keep.
	longest := keep - 2*getPruneInterval(keep)
	period := longest - longest/2/stepCount*time.Duration(int(id)*631%stepCount)
	if base.MergedAt.Add(period) <= now {
		return len(base.Runs)
	}
	var total, largest int64
	for position, run := range base.Runs {
		size := max(run.EntryCount, minRunEntryCount)
		if total, largest = total+size, max(largest, size); total >= mergeRatio*largest {
			count = position + 1
		}
	}
	return count
}

// readPackUses returns the total use of each pack by runs.
func readPackUses(source store.Store, runs []archive.Run) (map[archive.FileID]archive.FileUse, error) {
	totals := map[archive.FileID]archive.FileUse{}
	for position := range runs {
		uses, err := archive.ListRunFiles(source, &runs[position])
		if err != nil {
			return nil, err
		}
		for _, use := range uses {
			if other := totals[use.File]; use.File.Kind == archive.FilePack {
				use.LiveBytes, use.WrittenBytes = use.LiveBytes+other.LiveBytes, max(use.WrittenBytes, other.WrittenBytes)
				totals[use.File] = use
			}
		}
	}
	return totals, nil
}

// packSurvey holds the sparse packs of the whole archive. Shards share packs, so no shard can tell from its own runs.
type packSurvey struct {
	// lock guards the other fields, and is held while the archive is read.
	lock        *sched.Semaphore
	sparsePacks map[archive.FileID]bool
	// takenAt is the Runtime.Now of the last survey, or 0, and capacityBytes that of its shipRequest.
	takenAt       time.Duration
	capacityBytes int64
}

// getSparsePacks surveys the archive as often as that is pruned or probed. An old or failed survey only postpones a copy.
func (s *shipment) getSparsePacks() map[archive.FileID]bool {
	survey, runtime := &s.survey, s.Endpoint.Runtime
	survey.lock.Acquire(1, sched.Forever)
	defer survey.lock.Release(1)
	if survey.takenAt == 0 || runtime.Now()-survey.takenAt >= getPruneInterval(s.round.keep) || survey.capacityBytes != s.request.CapacityBytes {
		packs, err := archive.FindSparsePacks(s.round.target, s.round.base, s.request.CapacityBytes)
		if err != nil {
			s.Logger.Warn("finding the sparse packs of the archive failed", "error", err)
		}
		survey.sparsePacks, survey.takenAt, survey.capacityBytes = packs.Selected, runtime.Now(), s.request.CapacityBytes
	}
	return survey.sparsePacks
}

// selectSparsePacks returns the sparse packs among a shard's totals, those with the least to copy first, and whether that is all of them.
func (s *shipment) selectSparsePacks(totals map[archive.FileID]archive.FileUse) (selected map[archive.FileID]bool, isComplete bool) {
	// The copies must not keep a nearly full archive from getting a restore point.
	if len(totals) == 0 || s.hasFailedPut.Load() {
		return nil, true
	}
	isSparse := s.getSparsePacks()
	sparse := slices.DeleteFunc(slices.Collect(maps.Values(totals)), func(use archive.FileUse) bool { return !isSparse[use.File] })
	slices.SortFunc(sparse, func(left, right archive.FileUse) int {
		return cmp.Or(cmp.Compare(left.LiveBytes, right.LiveBytes), cmp.Compare(left.File.Nonce, right.File.Nonce))
	})
	selected, byteCount := map[archive.FileID]bool{}, int64(0)
	for _, use := range sparse {
		if byteCount += use.LiveBytes; byteCount <= maxRepackedBytes {
			selected[use.File] = true
		}
	}
	return selected, len(selected) == len(sparse)
}
