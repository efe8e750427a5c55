package storage

import (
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

// runScrub verifies every stored record once in each ScrubPeriod, so that corruption is
// repaired while the partner's copy is still valid.
func (s *Server) runScrub() {
	// A random start covers all volumes even if restarts interrupt every pass.
	firstIndex := int(s.runtime.Random() >> 33)
	for startAt := s.runtime.Now() + s.options.ScrubDelay; s.ctx.Err() == nil; {
		if remaining := startAt - s.runtime.Now(); remaining > 0 {
			s.runtime.Sleep(min(remaining, time.Second))
			continue
		}
		passSeconds := s.options.ScrubPeriod.Seconds() * scrubPassPercent / 100
		limit := sched.NewThrottle(s.runtime, max(s.options.MinScrubBytesPerSecond, int64(float64(s.GetStatistics().UsedBytes)/passSeconds)))
		for _, v := range s.listVolumesByScrubAge(firstIndex) {
			s.scrubVolume(v, limit)
		}
		startAt = s.runtime.Now() + s.options.ScrubPeriod/scrubPauseDivisor
	}
}

// listVolumesByScrubAge returns the replicas, least recently verified first. Ties are in order from firstIndex.
func (s *Server) listVolumesByScrubAge(firstIndex int) []*volume {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	firstIndex %= max(len(s.volumes), 1)
	volumes := slices.Concat(s.volumes[firstIndex:], s.volumes[:firstIndex])
	slices.SortStableFunc(volumes, func(left, right *volume) int { return int(left.verifiedAt/time.Second - right.verifiedAt/time.Second) })
	return volumes
}

func (s *Server) scrubVolume(v *volume, limit *sched.Throttle) {
	startedAt := s.runtime.Now()
	s.mutex.Lock()
	chunks := v.stored.Split(chunkRecordCount)
	s.mutex.Unlock()
	for _, chunk := range chunks {
		size := chunk.GetCount() * record.Size
		limit.WaitForBytes(size)
		_ = s.verifyRecords(v, chunk) // The records are marked as damaged.
		s.mutex.Lock()
		s.statistics.ScrubbedBytes += uint64(size)
		isRemoved := v.removed
		s.mutex.Unlock()
		if isRemoved || s.ctx.Err() != nil {
			return
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v.loadState == loaded {
		v.verifiedAt = startedAt
	}
}

// verifyRecords reads selected unless v is being deleted, and schedules the repair of the invalid records. It returns a read error.
func (s *Server) verifyRecords(v *volume, selected record.Range) error {
	s.mutex.Lock()
	if v.removed {
		s.mutex.Unlock()
		return nil
	}
	v.userCount++
	s.mutex.Unlock()
	records, invalid, err := s.readRecords(v, selected)
	records.Release()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.markDamaged(v, invalid)
	s.releaseVolume(v)
	return err
}
