package storage

import (
	"slices"
	"time"

	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

// runScrub verifies every stored record periodically, so that corruption is
// repaired while the partner's copy is still valid.
func (s *Server) runScrub() {
	limit := sched.NewThrottle(s.runtime, s.options.ScrubBytesPerSecond)
	for startAt := s.runtime.Now() + s.options.ScrubDelay; s.ctx.Err() == nil; {
		if remaining := startAt - s.runtime.Now(); remaining > 0 {
			s.runtime.Sleep(min(remaining, time.Second))
			continue
		}
		s.mutex.Lock()
		volumes := slices.Clone(s.volumes)
		s.mutex.Unlock()
		// A random start covers all volumes even if restarts interrupt every pass.
		firstIndex := int(s.runtime.Random() >> 33)
		for index := range volumes {
			s.scrubVolume(volumes[(firstIndex+index)%len(volumes)], limit)
		}
		startAt = s.runtime.Now() + s.options.ScrubInterval
	}
}

func (s *Server) scrubVolume(v *volume, limit *sched.Throttle) {
	s.mutex.Lock()
	chunks := v.stored.Split(chunkRecordCount)
	s.mutex.Unlock()
	for _, chunk := range chunks {
		size := chunk.GetCount() * record.Size
		limit.WaitForBytes(size)
		s.mutex.Lock()
		if v.removed || s.ctx.Err() != nil {
			s.mutex.Unlock()
			return
		}
		v.userCount++
		s.mutex.Unlock()
		records, invalid, _ := s.readRecords(v, chunk) // A read error makes the whole chunk invalid.
		records.Release()
		s.mutex.Lock()
		s.statistics.ScrubbedBytes += uint64(size)
		s.markDamaged(v, invalid)
		s.releaseVolume(v)
		s.mutex.Unlock()
	}
}
