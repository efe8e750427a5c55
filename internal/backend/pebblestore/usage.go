package pebblestore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/backend"
)

const (
	// The reserve is at most 1/capacityDivisor of the capacity, and grows by 1/mergeDivisor of the used space.
	capacityDivisor = 4
	mergeDivisor    = 10
	// These fractions of the two parts are kept from deletes. The first lies between the ballast and the limit of ClassIndex.
	exhaustedDivisor      = 10
	exhaustedMergeDivisor = 4
	// The ballast file holds 1/ballastDivisor of the reserve against other programs that fill the disk.
	ballastName    = "ballast"
	ballastDivisor = 8
	// scanDutyDivisor limits the share of time that is spent on adding up file sizes.
	scanDutyDivisor = 100
	statBlockBytes  = 512
)

// spaceMonitor measures the files of a Store and the space that is left for them.
type spaceMonitor struct {
	directory string
	options   Options
	logger    *slog.Logger

	usedBytes, availableBytes, reservedBytes atomic.Int64

	// nextScanTime belongs to measureUsage.
	nextScanTime time.Time
	// mutex serializes measureAvailableBytes.
	mutex      sync.Mutex
	hasBallast bool
}

func (m *spaceMonitor) getLevel() backend.SpaceLevel {
	availableBytes, reservedBytes, mergeBytes := m.availableBytes.Load(), m.reservedBytes.Load(), m.usedBytes.Load()/mergeDivisor
	switch {
	case reservedBytes == 0 || availableBytes >= reservedBytes+mergeBytes:
		return backend.SpaceSufficient
	case availableBytes >= reservedBytes/exhaustedDivisor+mergeBytes/exhaustedMergeDivisor:
		return backend.SpaceLow
	default:
		return backend.SpaceExhausted
	}
}

// measureUsage adds up the files itself. Pebble's own total omits the blob files that it found at its start.
func (m *spaceMonitor) measureUsage() error {
	if start := time.Now(); start.After(m.nextScanTime) {
		usedBytes, err := m.measureDirectory(m.directory)
		if err != nil {
			return fmt.Errorf("measure the files in %s: %w", m.directory, err)
		}
		m.usedBytes.Store(usedBytes)
		m.nextScanTime = start.Add(scanDutyDivisor * time.Since(start))
	}
	return m.measureAvailableBytes()
}

func (m *spaceMonitor) measureDirectory(directory string) (totalBytes int64, err error) {
	fileSystem := m.options.FileSystem
	names, err := fileSystem.List(directory)
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		info, err := fileSystem.Stat(path)
		var byteCount int64
		switch {
		case name == ballastName || errors.Is(err, fs.ErrNotExist):
			continue
		case err == nil && info.IsDir():
			byteCount, err = m.measureDirectory(path)
		case err == nil:
			byteCount = info.Size()
			if stat, ok := info.Sys().(*syscall.Stat_t); ok {
				byteCount = max(byteCount, stat.Blocks*statBlockBytes) // A WAL is preallocated beyond its size.
			}
		}
		if err != nil {
			return 0, err
		}
		totalBytes += byteCount
	}
	return totalBytes, nil
}

func (m *spaceMonitor) measureAvailableBytes() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usage, err := m.options.FileSystem.GetDiskUsage(m.directory)
	if err != nil {
		return fmt.Errorf("measure free space of %s: %w", m.directory, err)
	}
	capacityBytes, availableBytes := int64(usage.TotalBytes), int64(usage.AvailBytes)
	if limit := m.options.MaxUsedBytes; limit > 0 {
		capacityBytes, availableBytes = min(capacityBytes, limit), min(availableBytes, max(0, limit-m.usedBytes.Load()))
	}
	reservedBytes := min(m.options.ReservedBytes, capacityBytes/capacityDivisor)
	m.reservedBytes.Store(reservedBytes)
	m.availableBytes.Store(availableBytes)
	return m.updateBallast(int64(usage.AvailBytes), reservedBytes)
}

// updateBallast deletes the ballast when a class is about to refuse values, and restores it once the reserve is free again.
func (m *spaceMonitor) updateBallast(diskAvailableBytes, reservedBytes int64) error {
	fileSystem, ballastBytes := m.options.FileSystem, reservedBytes/ballastDivisor
	path := fileSystem.PathJoin(m.directory, ballastName)
	if diskAvailableBytes < reservedBytes/getClassSettings(backend.ClassIndex).reserveDivisor {
		m.hasBallast = false
		if fileSystem.Remove(path) == nil {
			m.logger.Warn("the backend disk is full; released the ballast file for deletes and takeovers", "bytes", ballastBytes)
		}
	} else if !m.hasBallast && ballastBytes > 0 && diskAvailableBytes > reservedBytes+ballastBytes {
		file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return fmt.Errorf("create the ballast file: %w", err)
		}
		m.hasBallast = true
		if err := errors.Join(file.Preallocate(0, ballastBytes), file.Close()); err != nil {
			m.logger.Warn("the file system cannot preallocate the ballast file", "error", err)
		}
	}
	return nil
}
