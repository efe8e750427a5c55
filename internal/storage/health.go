package storage

import (
	"fmt"
	"math/bits"
	"sync"
	"time"

	"tenure/internal/platform/diskio"
)

const (
	// probeTimeout is the duration of one probe beyond which the disk counts as failed.
	probeTimeout = 5 * time.Second
	// failedRoundLimit is the number of failures, among the last 8 rounds of the probe, that mark the disk as failed.
	failedRoundLimit = 2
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

func isOutOfSpace(err error) bool { return diskio.ClassifyError(err) == diskio.ClassOutOfSpace }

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
	switch diskio.ClassifyError(err) {
	case diskio.ClassOutOfSpace:
		h.fullRounds |= 1
	case diskio.ClassFailure:
		h.failedRounds, h.lastErr = h.failedRounds|1, err
	case diskio.ClassNone, diskio.ClassTransient:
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
