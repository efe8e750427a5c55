package storage

import (
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"syscall"
	"time"

	"tenure/internal/storage/record"
)

const (
	probeInterval = time.Second
	// probeTimeout is the duration of one probe beyond which the disk counts as failed.
	probeTimeout = 5 * time.Second
	// failedRoundLimit is the number of failures, among the last 8 rounds of the probe, that mark the disk as failed.
	failedRoundLimit = 2
	// unreadableVolumeLimit is the number of volumes whose samples must all fail to fail a round. Fewer are repaired one by one.
	unreadableVolumeLimit = 3
)

// diskHealth derives the state of the disk from rounds of probes, and from the writes between them.
type diskHealth struct {
	mutex sync.Mutex
	// failedRounds and fullRounds have one bit for each recent round, the latest in bit 0.
	failedRounds, fullRounds uint8
	lastErr                  error
	probing                  bool
	probeStartedAt           time.Duration
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (h *diskHealth) startRound(now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failedRounds, h.fullRounds, h.probing, h.probeStartedAt = h.failedRounds<<1, h.fullRounds<<1, true, now
}

func (h *diskHealth) finishProbe(err error) {
	h.recordError(err)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.probing = false
}

// recordError counts err, which may be nil, toward the current round.
func (h *diskHealth) recordError(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isOutOfSpace(err) {
		h.fullRounds |= 1
	} else if err != nil {
		h.failedRounds, h.lastErr = h.failedRounds|1, err
	}
}

// getFailure returns nil unless the disk counts as failed.
func (h *diskHealth) getFailure(now time.Duration) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.probing && now-h.probeStartedAt > probeTimeout:
		return fmt.Errorf("the disk has not answered a probe within %v", probeTimeout)
	case bits.OnesCount8(h.failedRounds) >= failedRoundLimit:
		return h.lastErr
	}
	return nil
}

// isFull reports whether a write has failed for lack of space in the last three rounds. The file
// system may still report free space, as it does when a quota or its inodes are exhausted.
func (h *diskHealth) isFull() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.fullRounds&0b111 != 0
}

// probeDisk runs one round: a write, a sync and a read of the probe file, and a read of a stored record.
func (s *Server) probeDisk() {
	wasFailed := s.disk.getFailure(s.runtime.Now()) != nil
	s.disk.startRound(s.runtime.Now())
	err := s.dependencies.Disk.Probe()
	s.disk.recordError(err)
	s.disk.finishProbe(errors.Join(s.readSamples(), s.updateSpace()))
	failure := s.disk.getFailure(s.runtime.Now())
	if failure != nil && !wasFailed {
		s.dependencies.Logger.Error("the disk has failed; its volumes will be copied to other servers", "error", failure)
	} else if failure == nil && wasFailed {
		s.dependencies.Logger.Warn("the disk works again")
	}
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.statistics.DiskErrorCount++
	}
}

// readSamples verifies one random record of consecutive volumes until a read succeeds.
// It returns an error if unreadableVolumeLimit reads fail.
func (s *Server) readSamples() error {
	firstIndex, failureCount := int(s.runtime.Random()>>33), 0
	for offset := 0; ; offset++ {
		s.mutex.Lock()
		if offset >= len(s.volumes) {
			s.mutex.Unlock()
			return nil
		}
		v := s.volumes[(firstIndex+offset)%len(s.volumes)]
		if len(v.stored) == 0 {
			s.mutex.Unlock()
			continue
		}
		stored := v.stored[s.runtime.Random()%uint64(len(v.stored))]
		s.mutex.Unlock()
		index := stored.Start + int64(s.runtime.Random()%uint64(stored.GetCount()))
		err := s.verifyRecords(v, record.Range{Extent: stored.Extent, Start: index, End: index + 1})
		if failureCount++; err == nil || failureCount == unreadableVolumeLimit {
			return err
		}
	}
}
