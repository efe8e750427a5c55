package pebblestore

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
)

// CheckSpace implements localstore.Store.
func (s *Store) CheckSpace(class backend.Class) error {
	availableBytes, reservedBytes := s.availableBytes.Load(), s.options.ReservedBytes/getClassSettings(class).reserveDivisor
	if availableBytes < reservedBytes {
		return fmt.Errorf("%w: %d bytes are available, and %d are reserved", backendrpc.ErrDiskFull, availableBytes, reservedBytes)
	}
	return nil
}

// GetUsage implements localstore.Store.
func (s *Store) GetUsage() localstore.Usage {
	return localstore.Usage{UsedBytes: s.usedBytes.Load(), AvailableBytes: s.availableBytes.Load()}
}

func (s *Store) measureAvailableBytes() error {
	usage, err := s.options.FileSystem.GetDiskUsage(s.directory)
	if err != nil {
		return fmt.Errorf("measure free space of %s: %w", s.directory, err)
	}
	s.availableBytes.Store(int64(usage.AvailBytes))
	return nil
}

func (s *Store) measureUsage() error {
	var usedBytes int64
	for class := range backendrpc.ClassCount {
		// A closed database uses no space.
		_ = s.useDatabase(backend.Class(class), func(database *pebble.DB) error {
			usedBytes += int64(database.Metrics().DiskSpaceUsage())
			return nil
		})
	}
	s.usedBytes.Store(usedBytes)
	return s.measureAvailableBytes()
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
		if err := s.measureUsage(); err != nil {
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
	s.availableBytes.Store(0)
	s.logger.Error("backend disk is full; writes resume when space is available", "directory", s.directory)
	for s.waitForInterval(s.options.UsageInterval) {
		if s.measureAvailableBytes() == nil && s.CheckSpace(backend.ClassControl) == nil {
			return
		}
	}
}
