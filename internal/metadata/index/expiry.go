package index

import (
	"bytes"
	"slices"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
)

const (
	// maxSampleCount limits the samples of one segment, and maxSampledSegments the segments that one estimate reads.
	maxSampleCount     = 16
	maxSampledSegments = 16
	// skipInterval is the number of covered entries between an Iterator's attempts to skip whole blocks.
	skipInterval = 32
)

// Cutoffs selects the covered entries: those whose write time is below the cutoff over their key. It is immutable.
type Cutoffs struct {
	// Now is no earlier than any flush by a release that did not date entries.
	Now clustermap.ClusterTime
	// IsActive is set if some cutoff can still rise.
	IsActive bool
	// FindCutoff returns the cutoff over key, which holds for every key that starts with key[:prefixLength].
	FindCutoff func(key []byte) (cutoff clustermap.ClusterTime, prefixLength int)
}

// garbageEstimate is the number of entries that a merge with cutoffs would drop from a run.
type garbageEstimate struct {
	cutoffs    *Cutoffs
	entryCount int64
}

// estimateCache holds a run's latest garbageEstimate.
type estimateCache = atomic.Pointer[garbageEstimate]

// SetCutoffs makes later merges drop the entries that cutoffs covers, once their flush is old enough.
func (x *Index) SetCutoffs(cutoffs *Cutoffs) { x.cutoffs.Store(cutoffs) }

// SetCutoffs makes later iterators of the Snapshot treat covered entries as tombstones. cutoffs may be nil.
func (s *Snapshot) SetCutoffs(cutoffs *Cutoffs) { s.cutoffs = cutoffs }

// getWriteTime returns clustermap.EndOfTime for an entry that no cutoff covers, and 0 for a tombstone.
func (o *Options) getWriteTime(item *entry) clustermap.ClusterTime {
	switch {
	case item.kind == KindDelete:
		return 0
	case item.kind == KindSet && o.ReadWriteTime != nil:
		return o.ReadWriteTime(item.key, item.value)
	default:
		return clustermap.EndOfTime
	}
}

// expireEntry turns item into a tombstone if it is expired or covered, and was flushed before expireBefore.
// A covered entry answers the retries of its creator until then (R21), and may hide an older entry afterwards.
func (x *Index) expireEntry(item *entry, cutoffs *Cutoffs, expireBefore clustermap.ClusterTime) {
	isExpired := item.kind == KindSetExpiring
	if item.kind == KindSet && cutoffs != nil {
		if item.date == 0 {
			item.date = cutoffs.Now
		}
		cutoff, _ := cutoffs.FindCutoff(item.key)
		isExpired = cutoff > 0 && x.store.options.getWriteTime(item) < cutoff
	}
	if isExpired && item.date < expireBefore {
		item.kind, item.value = KindDelete, nil
	}
}

// sampler keeps evenly spaced samples of the entries that have a write time.
type sampler struct {
	samples    []sampleRecord
	entryCount int64
	// intervalBits is the base-2 logarithm of the number of entries between samples.
	intervalBits int
}

func (s *sampler) addEntry(item *entry, writtenAt clustermap.ClusterTime) {
	if s.entryCount&(1<<s.intervalBits-1) == 0 {
		if len(s.samples) == maxSampleCount {
			for index := range maxSampleCount / 2 {
				s.samples[index] = s.samples[2*index]
			}
			s.samples, s.intervalBits = s.samples[:maxSampleCount/2], s.intervalBits+1
		}
		s.samples = append(s.samples, sampleRecord{Key: bytes.Clone(item.key), WrittenAt: int64(writtenAt), Date: int64(item.date)})
	}
	s.entryCount++
}

// estimateCoveredCount estimates the covered entries that a merge would drop. It never blocks.
func (r *run) estimateCoveredCount(cutoffs *Cutoffs, expireBefore clustermap.ClusterTime) int64 {
	if cutoffs == nil {
		return 0
	}
	if !r.IsSampled { // One merge dates and samples a run of format 1.
		if cutoffs.IsActive {
			return r.EntryCount
		}
		return 0
	}
	if cached := r.estimate.Load(); cached != nil && cached.cutoffs == cutoffs {
		return cached.entryCount
	}
	var entryCount int64
	stride := 1 + len(r.segments)/maxSampledSegments
	for index := 0; index < len(r.segments); index += stride {
		loaded := r.segments[index].summary.Load()
		if loaded == nil || len(loaded.samples) == 0 {
			continue
		}
		var coveredSampleCount int64
		for _, sample := range loaded.samples {
			if cutoff, _ := cutoffs.FindCutoff(sample.Key); sample.WrittenAt < int64(cutoff) && sample.Date < int64(expireBefore) {
				coveredSampleCount++
			}
		}
		entryCount += coveredSampleCount * loaded.sampledCount * int64(min(stride, len(r.segments)-index)) / int64(len(loaded.samples))
	}
	r.estimate.Store(&garbageEstimate{cutoffs, entryCount})
	return entryCount
}

// coverFilter hides the covered entries of one Iterator. Its zero value hides nothing.
type coverFilter struct {
	cutoffs *Cutoffs
	options *Options
	// coveredCount counts the covered entries since the last other value or attempt to skip.
	coveredCount int
}

func (f *coverFilter) isCovered(item *entry) bool {
	if f.cutoffs == nil {
		return false
	}
	if cutoff, _ := f.cutoffs.FindCutoff(item.key); cutoff > 0 && f.options.getWriteTime(item) < cutoff {
		f.coveredCount++
		return true
	}
	f.coveredCount = 0
	return false
}

// readAfter returns an entry after hidden, the current entry of merged, such that all entries between
// them are covered or tombstones. It skips all sources together, so it never reveals an older entry.
func (f *coverFilter) readAfter(merged *mergingCursor, hidden *entry, upper []byte) (*entry, error) {
	if f.coveredCount < skipInterval {
		return merged.readEntry()
	}
	f.coveredCount = 0
	cutoff, prefixLength := f.cutoffs.FindCutoff(hidden.key)
	target := GetPrefixEnd(hidden.key[:prefixLength])
	for _, item := range merged.heap {
		switch source := merged.sources[item.sourceIndex].(type) {
		case *runCursor:
			target = source.findUncoveredBound(cutoff, target)
		case *memtableCursor:
			target = f.findUncoveredKey(source, cutoff, target)
		default:
			target = nil
		}
	}
	switch {
	case bytes.Compare(target, hidden.key) <= 0:
		return merged.readEntry()
	case upper != nil && bytes.Compare(target, upper) >= 0:
		return nil, nil
	default:
		return merged.seekEntry(target)
	}
}

// findUncoveredKey returns the first key from the position of source that was written at or after cutoff, if it is below limit, or else limit.
func (f *coverFilter) findUncoveredKey(source *memtableCursor, cutoff clustermap.ClusterTime, limit []byte) []byte {
	var item entry
	for _, location := range source.sorted[source.position-1:] {
		record := source.view.getRecord(location)
		if item.key = getRecordKey(record); bytes.Compare(item.key, limit) >= 0 {
			break
		}
		if item.value, item.kind = getRecordValue(record); f.options.getWriteTime(&item) >= cutoff {
			return item.key
		}
	}
	return limit
}

// findUncoveredBound returns a key, at most limit, below which all of the remaining entries were written before cutoff. It never blocks.
func (c *runCursor) findUncoveredBound(cutoff clustermap.ClusterTime, limit []byte) []byte {
	bound, blockIndex := limit, c.blockIndex
	for index := c.segmentIndex; index < len(c.run.segments) && index <= c.run.Segments.findRange(limit); index++ {
		loaded := c.run.segments[index].summary.Load()
		if loaded == nil || len(loaded.blockWriteTimes) == 0 {
			bound = c.run.Segments.getKey(index)
			break
		}
		if offset := slices.IndexFunc(loaded.blockWriteTimes[blockIndex:], func(newest int64) bool { return newest >= int64(cutoff) }); offset >= 0 {
			bound = loaded.blocks.getKey(blockIndex + offset)
			break
		}
		blockIndex = 0
	}
	if bytes.Compare(bound, c.reader.current.key) < 0 {
		bound = c.reader.current.key
	}
	if bytes.Compare(bound, limit) > 0 {
		return limit
	}
	return bound
}

// GetPrefixEnd returns the lowest key above all keys that start with prefix, or nil if there is none.
func GetPrefixEnd(prefix []byte) []byte {
	for last := len(prefix) - 1; last >= 0; last-- {
		if prefix[last] != 0xff {
			return append(bytes.Clone(prefix[:last]), prefix[last]+1)
		}
	}
	return nil
}
