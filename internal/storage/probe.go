package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

const (
	probeInterval = time.Second
	// unreadableVolumeLimit is the number of volumes whose samples must all fail to fail a round. Fewer are repaired one by one.
	unreadableVolumeLimit = 3
)

// diskProber measures the health and the free space of the disk. One goroutine runs its rounds.
type diskProber struct {
	runtime sched.Runtime
	logger  *slog.Logger
	options *Options
	disk    Disk
	health  *diskHealth
	files   *fileCache
	table   *replicaTable
	reader  *recordReader
	// probeFileLock serializes Disk.Probe between the rounds and the calls.
	probeFileLock *sched.Semaphore
}

// probeDisk runs one round: a write, a sync and a read of the probe file, and a read of a stored record.
func (p *diskProber) probeDisk() {
	wasFailed := p.health.getFailure(p.runtime.Now()) != nil
	p.health.startRound(p.runtime.Now())
	err := p.probeFile(sched.Forever)
	p.health.recordError(err)
	p.checkFileNames()
	p.health.finishProbe(errors.Join(p.readSamples(), p.updateSpace()))
	failure := p.health.getFailure(p.runtime.Now())
	if failure != nil && !wasFailed {
		p.logger.Error("the disk has failed; its volumes will be copied to other servers", "error", failure)
	} else if failure == nil && wasFailed {
		p.logger.Warn("the disk works again")
	}
	if err != nil {
		p.table.mutex.Lock()
		defer p.table.mutex.Unlock()
		p.table.statistics.DiskErrorCount++
	}
}

func (p *diskProber) handleProbeDisk(request *rpc.Empty) (*rpc.Empty, error) {
	return request, p.probeFile(probeInterval)
}

// probeFile waits up to timeout for the probe in progress, and then runs another.
func (p *diskProber) probeFile(timeout time.Duration) error {
	if !p.probeFileLock.Acquire(1, timeout) {
		return fmt.Errorf("the disk has not answered a probe within %v", timeout)
	}
	defer p.probeFileLock.Release(1)
	return p.disk.Probe()
}

// checkFileNames seals the replicas whose open extents were deleted or renamed, and schedules the repair of those extents.
func (p *diskProber) checkFileNames() {
	for _, file := range p.files.detachUnlinkedFiles() {
		p.table.mutex.Lock()
		v := p.table.findVolume(file.key.volume)
		if v != nil {
			v.stopAppends()
			v.unlinkedFiles = append(v.unlinkedFiles, file)
			p.table.markDamaged(v, file.key.getRecords())
			p.table.scheduleMaintenance(v)
		}
		p.table.mutex.Unlock()
		if v == nil {
			p.files.closeDetachedFiles(file)
		}
	}
}

// readSamples verifies one random record of consecutive volumes until a read succeeds.
// It returns an error if unreadableVolumeLimit reads fail.
func (p *diskProber) readSamples() error {
	firstIndex, failureCount := int(p.runtime.Random()>>33), 0
	for offset := 0; ; offset++ {
		p.table.mutex.Lock()
		if offset >= len(p.table.volumes) {
			p.table.mutex.Unlock()
			return nil
		}
		v := p.table.volumes[(firstIndex+offset)%len(p.table.volumes)]
		if len(v.stored) == 0 {
			p.table.mutex.Unlock()
			continue
		}
		stored := v.stored[p.runtime.Random()%uint64(len(v.stored))]
		p.table.mutex.Unlock()
		index := stored.Start + int64(p.runtime.Random()%uint64(stored.GetCount()))
		err := p.reader.verifyRecords(v, record.Range{Extent: stored.Extent, Start: index, End: index + 1})
		if failureCount++; err == nil || failureCount == unreadableVolumeLimit {
			return err
		}
	}
}

// updateSpace resets the estimate of free space, which each write decreases.
func (p *diskProber) updateSpace() error {
	capacityBytes, freeBytes, err := p.disk.GetSpace()
	if err != nil {
		return err
	}
	if p.health.isFull() {
		freeBytes = 0
	}
	p.table.mutex.Lock()
	defer p.table.mutex.Unlock()
	for _, v := range p.table.volumes {
		if v.awaitsRepair() { // The file system counts a missing record as free.
			freeBytes -= (v.damaged.GetCount() - v.lost.GetCount()) * record.Size
		}
	}
	p.table.space = computeSpace(capacityBytes, freeBytes, p.table.sumUsage(), p.options)
	p.table.reserveRefillSpace()
	return nil
}
