package diskstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/diskio"
)

const (
	// The reserve is at most 1/capacityDivisor of the capacity, and grows by 1/mergeDivisor of the used space.
	capacityDivisor = 4
	mergeDivisor    = 10
	// These fractions of limitBaseBytes and of the second part are kept from deletes. The first lies between the ballast and the limit of ClassIndex.
	exhaustedDivisor      = 10
	exhaustedMergeDivisor = 4
	// The ballast file holds 1/ballastDivisor of limitBaseBytes against other programs that fill the disk.
	ballastName    = "ballast"
	ballastDivisor = 8
	// backgroundErrorLifetime is how long Usage shows a failure of maintenance.
	backgroundErrorLifetime = 30 * time.Second
	logInterval             = 10 * time.Second
	// usageIntervalsPerQuotaCheck is high, because a check takes the remaining space for a moment.
	usageIntervalsPerQuotaCheck = 40
)

// spaceMonitor measures the space that is left for a Store. It implements valuelog.Monitor.
type spaceMonitor struct {
	directory string
	options   Options
	logger    *slog.Logger

	usedBytes, availableBytes, reservedBytes atomic.Int64
	// limitBaseBytes is what the last limits are fractions of. It shrinks less than the reserve on a small disk, since segments keep their size.
	limitBaseBytes atomic.Int64
	// diskAvailableBytes disregards Options.MaxUsedBytes.
	diskAvailableBytes atomic.Int64
	backgroundError    atomic.Pointer[backgroundError]
	// noSpaceLogTime is in Unix nanoseconds.
	noSpaceLogTime atomic.Int64

	// hasFailedWrite is set from ReportNoSpace until the next measurement.
	hasFailedWrite atomic.Bool

	// These fields belong to measureUsage.
	hasBallast bool
	// quotaBytes is the used space that a quota of the file system permitted at quotaTime, if hasQuota is set.
	hasQuota   bool
	quotaBytes int64
	quotaTime  time.Time
}

type backgroundError struct {
	message string
	time    time.Time
}

func measureDisk(path string) (capacityBytes, availableBytes int64, err error) {
	var statistics unix.Statfs_t
	err = unix.Statfs(path, &statistics)
	return int64(statistics.Blocks) * statistics.Frsize, int64(statistics.Bavail) * statistics.Frsize, err
}

func measureAllocatableBytes(path string, maxBytes int64) (allocatedBytes int64) {
	const minStepBytes = 1 << 20
	file, err := os.Create(path)
	if err != nil {
		return 0
	}
	defer func() { _, _ = file.Close(), os.Remove(path) }()
	for stepBytes := maxBytes; stepBytes >= minStepBytes && allocatedBytes < maxBytes; stepBytes /= 2 {
		switch diskio.ClassifyError(unix.Fallocate(int(file.Fd()), 0, allocatedBytes, stepBytes)) {
		case diskio.ClassNone:
			allocatedBytes += stepBytes
		case diskio.ClassFailure: // The file system cannot preallocate, so only writes can tell.
			return maxBytes
		case diskio.ClassOutOfSpace, diskio.ClassTransient:
		}
	}
	return allocatedBytes
}

func (m *spaceMonitor) IsSpaceLow() bool { return m.getLevel() != backend.SpaceSufficient }

func (m *spaceMonitor) ReportNoSpace() {
	m.availableBytes.Store(0)
	m.hasFailedWrite.Store(true)
	if now := time.Now().UnixNano(); time.Duration(now-m.noSpaceLogTime.Load()) > logInterval {
		m.noSpaceLogTime.Store(now)
		m.logger.Error("backend disk is full; writes resume when space is available", "directory", m.directory)
	}
}

func (m *spaceMonitor) ReportError(err error) {
	if diskio.ClassifyError(err) == diskio.ClassTransient { // It says nothing about the disk.
		m.logger.Warn("maintenance of the backend disk lacked a resource, and will be repeated", "error", err)
		return
	}
	if previous := m.backgroundError.Load(); previous == nil || time.Since(previous.time) > logInterval {
		m.logger.Error("maintenance of the backend disk failed", "error", err)
		m.backgroundError.Store(&backgroundError{message: fmt.Sprintf("maintenance failed: %v", err), time: time.Now()})
	}
}

// getRequiredBytes returns the free space below which class refuses values.
func (m *spaceMonitor) getRequiredBytes(class backend.Class) int64 {
	return m.limitBaseBytes.Load() / settingsByClass[class].reserveDivisor
}

// checkSpace takes what the logs have grown by since the last measurement. One interval's merges could otherwise pass every limit.
func (m *spaceMonitor) checkSpace(class backend.Class, grownBytes int64) error {
	availableBytes, requiredBytes := m.availableBytes.Load()-grownBytes, m.getRequiredBytes(class)
	if availableBytes < requiredBytes {
		return fmt.Errorf("%w: %d bytes are available, and %d are required", backendrpc.ErrDiskFull, availableBytes, requiredBytes)
	}
	return nil
}

func (m *spaceMonitor) getUsage() localstore.Usage {
	usage := localstore.Usage{UsedBytes: m.usedBytes.Load(), AvailableBytes: m.availableBytes.Load(), Level: m.getLevel()}
	// Each stored byte also enlarges the reserve.
	usage.SpareBytes = max(0, usage.AvailableBytes-m.reservedBytes.Load()-usage.UsedBytes/mergeDivisor) / (mergeDivisor + 1) * mergeDivisor
	if last := m.backgroundError.Load(); last != nil && time.Since(last.time) < backgroundErrorLifetime {
		usage.BackgroundError = last.message
	}
	return usage
}

func (m *spaceMonitor) getLevel() backend.SpaceLevel {
	availableBytes, reservedBytes, mergeBytes := m.availableBytes.Load(), m.reservedBytes.Load(), m.usedBytes.Load()/mergeDivisor
	switch {
	case reservedBytes == 0 || availableBytes >= reservedBytes+mergeBytes:
		return backend.SpaceSufficient
	case availableBytes >= m.limitBaseBytes.Load()/exhaustedDivisor+mergeBytes/exhaustedMergeDivisor:
		return backend.SpaceLow
	default:
		return backend.SpaceExhausted
	}
}

// measureUsage must not run concurrently with itself.
func (m *spaceMonitor) measureUsage(usedBytes int64) error {
	capacityBytes, diskAvailableBytes, err := m.options.MeasureDisk(m.directory)
	if err != nil {
		return fmt.Errorf("measure free space of %s: %w", m.directory, err)
	}
	limitBytes := cmp.Or(max(0, m.options.MaxUsedBytes), math.MaxInt64)
	reservedBytes := min(m.options.ReservedBytes, min(capacityBytes, limitBytes)/capacityDivisor)
	m.limitBaseBytes.Store(min(m.options.ReservedBytes, capacityBytes, limitBytes))
	diskAvailableBytes = m.applyQuota(usedBytes, diskAvailableBytes, reservedBytes)
	availableBytes := min(diskAvailableBytes, max(0, limitBytes-usedBytes))
	m.usedBytes.Store(usedBytes)
	m.diskAvailableBytes.Store(diskAvailableBytes)
	m.availableBytes.Store(availableBytes)
	m.reservedBytes.Store(reservedBytes)
	return m.updateBallast(diskAvailableBytes, reservedBytes)
}

// applyQuota returns the space that can really be allocated. It measures that after a write has failed
// although the file system reports free space, and from then on until the quota leaves the whole reserve free.
func (m *spaceMonitor) applyQuota(usedBytes, diskAvailableBytes, reservedBytes int64) int64 {
	isSuspected := m.hasFailedWrite.Swap(false) && diskAvailableBytes >= reservedBytes
	if isSuspected || m.hasQuota && time.Since(m.quotaTime) >= usageIntervalsPerQuotaCheck*m.options.UsageInterval {
		m.releaseBallast()
		maxBytes := min(diskAvailableBytes, reservedBytes+m.limitBaseBytes.Load()/ballastDivisor+usedBytes/mergeDivisor)
		allocatableBytes := m.options.MeasureAllocatableBytes(filepath.Join(m.directory, ballastName), maxBytes)
		m.hasQuota, m.quotaBytes, m.quotaTime = allocatableBytes < maxBytes, usedBytes+allocatableBytes, time.Now()
	}
	if m.hasQuota {
		return min(diskAvailableBytes, max(0, m.quotaBytes-usedBytes))
	}
	return diskAvailableBytes
}

// releaseBallast reports whether there was a ballast file. It must not run concurrently with measureUsage.
func (m *spaceMonitor) releaseBallast() bool {
	m.hasBallast = false
	return os.Remove(filepath.Join(m.directory, ballastName)) == nil
}

// updateBallast deletes the ballast when a class is about to refuse values, and restores it once the reserve is free again.
func (m *spaceMonitor) updateBallast(diskAvailableBytes, reservedBytes int64) error {
	path, ballastBytes := filepath.Join(m.directory, ballastName), m.limitBaseBytes.Load()/ballastDivisor
	if diskAvailableBytes < m.getRequiredBytes(backend.ClassIndex) {
		if m.releaseBallast() {
			m.logger.Warn("the backend disk is full; released the ballast file for deletes and takeovers", "bytes", ballastBytes)
		}
	} else if !m.hasBallast && ballastBytes > 0 && diskAvailableBytes > reservedBytes+ballastBytes {
		file, err := os.Create(path)
		if err != nil {
			return fmt.Errorf("create the ballast file: %w", err)
		}
		m.hasBallast = true
		if err := errors.Join(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, ballastBytes), file.Close()); err != nil {
			m.logger.Warn("the file system cannot preallocate the ballast file", "error", err)
		}
	}
	return nil
}
