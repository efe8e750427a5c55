package storage

import (
	"context"
	"slices"
	"time"

	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

const (
	// scrubPassPercent is the part of ScrubPeriod that a pass may take. The rest is for the pause, and for growth.
	scrubPassPercent = 80
	// scrubPauseDivisor is the ratio of ScrubPeriod to the pause between two passes.
	scrubPauseDivisor = 24
)

// scrubber verifies all stored records in the background, in one goroutine.
type scrubber struct {
	ctx     context.Context
	runtime sched.Runtime
	options *Options
	table   *replicaTable
	reader  *recordReader
}

// runScrub verifies every stored record once in each ScrubPeriod, so that corruption is
// repaired while the partner's copy is still valid.
func (s *scrubber) runScrub() {
	// A random start covers all volumes even if restarts interrupt every pass.
	firstIndex := int(s.runtime.Random() >> 33)
	for startAt := s.runtime.Now() + s.options.ScrubDelay; s.ctx.Err() == nil; {
		if remaining := startAt - s.runtime.Now(); remaining > 0 {
			s.runtime.Sleep(min(remaining, time.Second))
			continue
		}
		passSeconds := s.options.ScrubPeriod.Seconds() * scrubPassPercent / 100
		s.table.mutex.Lock()
		usedBytes := s.table.sumUsage().usedBytes
		s.table.mutex.Unlock()
		limit := sched.NewThrottle(s.runtime, max(s.options.MinScrubBytesPerSecond, int64(float64(usedBytes)/passSeconds)))
		for _, v := range s.listVolumesByScrubAge(firstIndex) {
			s.scrubVolume(v, limit)
		}
		startAt = s.runtime.Now() + s.options.ScrubPeriod/scrubPauseDivisor
	}
}

// listVolumesByScrubAge returns the replicas, least recently verified first. Ties are in order from firstIndex.
func (s *scrubber) listVolumesByScrubAge(firstIndex int) []*volume {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	firstIndex %= max(len(s.table.volumes), 1)
	volumes := slices.Concat(s.table.volumes[firstIndex:], s.table.volumes[:firstIndex])
	slices.SortStableFunc(volumes, func(left, right *volume) int { return int(left.verifiedAt/time.Second - right.verifiedAt/time.Second) })
	return volumes
}

func (s *scrubber) scrubVolume(v *volume, limit *sched.Throttle) {
	startedAt := s.runtime.Now()
	s.table.mutex.Lock()
	chunks := v.stored.Split(chunkRecordCount)
	s.table.mutex.Unlock()
	for _, chunk := range chunks {
		size := chunk.GetCount() * record.Size
		limit.WaitForBytes(size)
		_ = s.reader.verifyRecords(v, chunk) // The records are marked as damaged.
		s.table.mutex.Lock()
		s.table.statistics.ScrubbedBytes += uint64(size)
		isRemoved := v.removed
		s.table.mutex.Unlock()
		if isRemoved || s.ctx.Err() != nil {
			return
		}
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if v.loadState == loaded {
		v.verifiedAt = startedAt
		v.invalidateCatalog() // The next process continues where this one ends.
	}
}
