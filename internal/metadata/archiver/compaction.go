package archiver

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tenure/internal/archive"
	"tenure/internal/archive/store"
	"tenure/internal/cluster/clustermap"
)

const (
	// The newest runs are merged once they have mergeRatio times the entries of the largest. None counts as smaller than minRunEntryCount.
	mergeRatio       = 3
	minRunEntryCount = 256
	// maxRepackedBytes limits the bodies that one merge of a shard ships again, since the restore point waits for them.
	maxRepackedBytes = 1 << 30
)

// countMergedRuns returns the number of the newest runs of base that the next one replaces. That is all of them once in each period of keep,
// so that the bodies of deleted and expired objects leave the archive also while the shard is idle.
func countMergedRuns(id clustermap.ShardID, base *archive.Shard, now clustermap.ClusterTime, keep time.Duration) (count int) {
	// The shards' periods differ, so they do not merge in one round.
	const stepCount = 1021
	period := keep - keep/2/stepCount*time.Duration(int(id)*631%stepCount)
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

// selectSparsePacks returns the packs of which a shard needs less than half of what it has put there, those with the least to copy first.
func selectSparsePacks(totals map[archive.FileID]archive.FileUse) map[archive.FileID]bool {
	sparse := slices.DeleteFunc(slices.Collect(maps.Values(totals)), func(use archive.FileUse) bool { return 2*use.LiveBytes >= use.WrittenBytes })
	slices.SortFunc(sparse, func(left, right archive.FileUse) int {
		return cmp.Or(cmp.Compare(left.LiveBytes, right.LiveBytes), cmp.Compare(left.File.Nonce, right.File.Nonce))
	})
	selected, byteCount := map[archive.FileID]bool{}, int64(0)
	for _, use := range sparse {
		if byteCount += use.LiveBytes; byteCount <= maxRepackedBytes {
			selected[use.File] = true
		}
	}
	return selected
}
