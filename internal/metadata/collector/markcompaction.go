package collector

import (
	"cmp"
	"slices"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

// A compaction keeps at most compactedPercent of the limit, so the next one follows only after many new marks.
const compactedPercent = 75

// limitMarks compacts the files of bucket if they hold more than maxCount marks. It removes the marks that are repeated, of an earlier
// version, or below cutoff. If too many remain, it also drops the least recent hits, and returns their count. It holds one file at a time.
func (s *shardFiles) limitMarks(runtime sched.Runtime, bucket clustermap.BucketID, cutoff clustermap.ClusterTime, maxCount int64) (int64, error) {
	files := slices.DeleteFunc(slices.Clone(s.files), func(file *markFile) bool { return file.bucket != bucket })
	var storedCount int64
	for _, file := range files {
		storedCount += file.markCount
	}
	if storedCount <= maxCount {
		return 0, nil
	}
	slices.SortStableFunc(files, func(left, right *markFile) int { return cmp.Compare(right.storedAt, left.storedAt) })
	// newest has the write time of the newest version that is marked, by the hash of its key.
	newest, remainingCount := map[uint64]clustermap.ClusterTime{}, maxCount*compactedPercent/100
	var kept markList
	var keptBytes, droppedCount int64
	isReplaced := map[*markFile]bool{}
	for index, file := range files {
		loaded := *file
		if !loaded.isLoaded {
			if err := s.loadFile(&loaded); !loaded.isLoaded {
				return droppedCount, err
			}
		}
		for _, mark := range loaded.remaining {
			keyHash := clustermap.HashKey(bucket, mark.Key)
			if writtenAt, isMarked := newest[keyHash]; mark.WrittenAt < cutoff || isMarked && mark.WrittenAt <= writtenAt {
				continue
			}
			if newest[keyHash], remainingCount = mark.WrittenAt, remainingCount-1; remainingCount < 0 {
				droppedCount++
			} else {
				kept, keptBytes = append(kept, mark), keptBytes+mark.getBytes()
			}
		}
		if isReplaced[file] = true; keptBytes < markFileBytes && index < len(files)-1 {
			continue
		}
		if _, err := s.storeMarks(runtime, bucket, kept, file.storedAt); err != nil {
			return droppedCount, err
		}
		s.discardFiles(func(file *markFile) bool { return isReplaced[file] })
		clear(isReplaced)
		kept, keptBytes = nil, 0
	}
	return droppedCount, nil
}
