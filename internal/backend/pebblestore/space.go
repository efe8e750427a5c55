package pebblestore

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
)

// backgroundErrorLifetime is how long Usage shows a failed flush or compaction. Pebble retries both.
const backgroundErrorLifetime = 30 * time.Second

type backgroundError struct {
	message string
	time    time.Time
}

func (s *Store) recordBackgroundError(err error) {
	if previous := s.backgroundError.Load(); previous == nil || time.Since(previous.time) > time.Second {
		s.logger.Error("backend flush or compaction failed", "error", err)
		s.backgroundError.Store(&backgroundError{message: fmt.Sprintf("a flush or compaction failed: %v", err), time: time.Now()})
	}
}

// CheckSpace implements localstore.Store.
func (s *Store) CheckSpace(class backend.Class) error {
	availableBytes, requiredBytes := s.space.availableBytes.Load(), s.space.reservedBytes.Load()/getClassSettings(class).reserveDivisor
	if availableBytes < requiredBytes {
		return fmt.Errorf("%w: %d bytes are available, and %d are required", backendrpc.ErrDiskFull, availableBytes, requiredBytes)
	}
	return nil
}

// GetUsage implements localstore.Store.
func (s *Store) GetUsage() localstore.Usage {
	usage := localstore.Usage{UsedBytes: s.space.usedBytes.Load(), AvailableBytes: s.space.availableBytes.Load(), Level: s.space.getLevel()}
	if last := s.backgroundError.Load(); last != nil && time.Since(last.time) < backgroundErrorLifetime {
		usage.BackgroundError = last.message
	}
	return usage
}

// waitForInterval returns false if the Store is closing.
func (s *Store) waitForInterval(interval time.Duration) bool {
	select {
	case <-s.closing:
		return false
	case <-time.After(interval):
		return true
	}
}

func (s *Store) monitorUsage() {
	for s.waitForInterval(s.options.UsageInterval) {
		if err := s.space.measureUsage(); err != nil {
			s.logger.Warn("disk usage is unknown", "error", err)
		}
	}
}

// flushRemovals lets a database that receives few writes, or none on a full disk, reclaim space.
func (s *Store) flushRemovals() {
	for s.waitForInterval(s.options.FlushInterval) {
		for class := range backendrpc.ClassCount {
			if s.hasRemovals[class].Swap(false) {
				// It fails only on a closed database.
				_ = s.useDatabase(backend.Class(class), func(database *pebble.DB) error {
					_, err := database.AsyncFlush()
					return err
				})
			}
		}
	}
}

// waitForSpace runs when a write fails with ENOSPC despite the reserve. Pebble
// would exit on that error, so all writes block here and are then retried.
func (s *Store) waitForSpace() {
	s.space.availableBytes.Store(0)
	s.logger.Error("backend disk is full; writes resume when space is available", "directory", s.directory)
	for s.waitForInterval(s.options.UsageInterval) {
		if s.space.measureAvailableBytes() == nil && s.CheckSpace(backend.ClassControl) == nil {
			return
		}
	}
}
