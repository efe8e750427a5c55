package archive

import (
	"cmp"
	"slices"

	"tenure/internal/archive/store"
)

// reserveDivisor is the ratio of an archive's live bytes to the free space that the copies of mostly live packs leave for new bodies.
const reserveDivisor = 4

// sparsePack is a pack of which some bytes are needed, but not all.
type sparsePack struct {
	id                   FileID
	liveBytes, sizeBytes int64
}

func (p sparsePack) isMostlyDead() bool    { return 2*p.liveBytes < p.sizeBytes }
func (p sparsePack) getLiveShare() float64 { return float64(p.liveBytes) / float64(p.sizeBytes) }

// SparsePacks is the result of FindSparsePacks.
type SparsePacks struct {
	Selected map[FileID]bool
	// PostponedCount is the number of packs whose copies do not fit.
	PostponedCount int
	// ProbeBytes is the free space with which all would fit. It is 0 if they do, or if the store reports its free space.
	ProbeBytes int64
}

// FindSparsePacks selects the packs of which shards together need some bytes, but not all. It reads no body.
// A pack that is at least half live is selected only if its runs count their spans, and if the copies of all selected packs fit in source:
// shards copy at different times, and a pack that only some have copied is never freed.
// capacityBytes is a result of ProbeCapacity, or 0. It is the limit of a source that reports no free space.
func FindSparsePacks(source store.Store, shards []Shard, capacityBytes int64) (SparsePacks, error) {
	packs, totalLiveBytes, err := listSparsePacks(source, shards)
	if err != nil || len(packs) == 0 {
		return SparsePacks{}, err
	}
	freeBytes, isReported, err := measureFreeBytes(source, capacityBytes)
	if err != nil {
		return SparsePacks{}, err
	}
	// Each copy lowers the free space and its pack's live bytes alike, so successive calls select the same packs.
	slices.SortFunc(packs, func(left, right sparsePack) int {
		return cmp.Or(cmp.Compare(left.getLiveShare(), right.getLiveShare()), compareFiles(left.id, right.id))
	})
	result, requiredBytes := SparsePacks{Selected: map[FileID]bool{}}, totalLiveBytes/reserveDivisor
	for _, pack := range packs {
		if requiredBytes += pack.liveBytes; requiredBytes <= freeBytes || pack.isMostlyDead() {
			result.Selected[pack.id] = true
		}
	}
	if result.PostponedCount = len(packs) - len(result.Selected); result.PostponedCount > 0 && !isReported {
		result.ProbeBytes = requiredBytes
	}
	return result, nil
}

// listSparsePacks also returns the live bytes of all packs.
func listSparsePacks(source store.Store, shards []Shard) (packs []sparsePack, totalLiveBytes int64, err error) {
	liveBytes, isUncounted := map[FileID]int64{}, map[FileID]bool{}
	for _, shard := range shards {
		for index := range shard.Runs {
			uses, err := ListRunFiles(source, &shard.Runs[index])
			if err != nil {
				return nil, 0, err
			}
			for _, use := range uses {
				if liveBytes[use.File] += use.LiveBytes + use.SpanCount*checksumBytes; use.SpanCount == 0 {
					isUncounted[use.File] = true
				}
			}
		}
	}
	err = store.VisitFiles(source, filePrefixes[FilePack], func(file store.File) error {
		id, isValid := parseFileName(FilePack, file.Name)
		if pack := (sparsePack{id, min(liveBytes[id], file.SizeBytes), file.SizeBytes}); isValid && pack.liveBytes > 0 {
			if totalLiveBytes += pack.liveBytes; pack.liveBytes < pack.sizeBytes && (!isUncounted[id] || pack.isMostlyDead()) {
				packs = append(packs, pack)
			}
		}
		return nil
	})
	return packs, totalLiveBytes, err
}
