package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
)

// chunkRecordCount is the size of one read by a scan, scrub or transfer.
const chunkRecordCount = 256

// replicaLoader finds out which records a stored replica has, and saves that in its catalog.
type replicaLoader struct {
	ctx     context.Context
	runtime sched.Runtime
	logger  *slog.Logger
	disk    Disk
	files   *fileCache
	table   *replicaTable
	reader  *recordReader
}

// loadCatalog marks the replica caught up if it has a valid catalog, and schedules a scan otherwise.
func (l *replicaLoader) loadCatalog(v *volume) error {
	contents, err := l.readCatalog(v)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			l.logger.Warn("catalog is unusable; the replica will be scanned", "volume", v.id, "error", err)
		}
		l.table.mutex.Lock()
		defer l.table.mutex.Unlock()
		v.loadState = scanRequired
		return nil
	}
	present, err := l.listFileRanges(v)
	if err != nil {
		return err
	}
	l.table.mutex.Lock()
	defer l.table.mutex.Unlock()
	v.setStored(contents.Ranges)
	if contents.VerifiedAt != 0 {
		v.verifiedAt = l.runtime.Now() - max(0, l.runtime.GetWallTime().Sub(time.UnixMilli(contents.VerifiedAt)))
	}
	v.loadState, v.state, v.catalog, v.assignedAt = loaded, stateSealed, catalogSaved, max(v.assignedAt, contents.AssignedAt)
	v.damaged = v.stored.Intersect(contents.Damaged)
	l.table.markDamaged(v, v.stored.Subtract(present))
	return nil
}

func (l *replicaLoader) readCatalog(v *volume) (*catalog, error) {
	encoded, err := l.disk.ReadCatalog(v.id)
	if err != nil {
		return nil, err
	}
	contents, err := decodeCatalog(encoded)
	if err == nil && contents.Volume != v.id {
		return nil, fmt.Errorf("catalog names volume %d, expected %d", contents.Volume, v.id)
	}
	return contents, err
}

func (l *replicaLoader) saveCatalog(v *volume) error {
	l.table.mutex.Lock()
	verifiedAt := l.runtime.GetWallTime().Add(v.verifiedAt - l.runtime.Now())
	damaged := slices.Clone(v.damaged)
	encoded, err := encodeCatalog(&catalog{Volume: v.id, AssignedAt: v.assignedAt, Ranges: v.stored, Damaged: damaged, VerifiedAt: verifiedAt.UnixMilli()})
	l.table.mutex.Unlock()
	if err != nil {
		return err
	}
	err = l.disk.WriteCatalog(v.id, encoded)
	l.table.mutex.Lock()
	defer l.table.mutex.Unlock()
	if err != nil {
		v.catalog = catalogFailed
		return err
	}
	v.catalog = catalogSaved
	if !slices.Equal(damaged, v.damaged) { // A read has found more meanwhile.
		v.invalidateCatalog()
	}
	maps.DeleteFunc(v.writeQueues, func(_ uint64, queue *writeQueue) bool { return !queue.isDraining })
	return nil
}

// updateCatalog saves the catalog if the replica is final, and has changed since the last one.
func (l *replicaLoader) updateCatalog(v *volume) error {
	l.table.mutex.Lock()
	isDue := v.needsCatalog()
	l.table.mutex.Unlock()
	if !isDue {
		return nil
	}
	return l.saveCatalog(v)
}

// markAbsentRecords marks the stored records that the sizes of the replica's files exclude, and saves the catalog.
func (l *replicaLoader) markAbsentRecords(v *volume) error {
	l.table.mutex.Lock()
	stored := slices.Clone(v.stored)
	l.table.mutex.Unlock()
	present, err := l.listFileRanges(v)
	if err != nil {
		return err
	}
	l.table.mutex.Lock()
	l.table.markDamaged(v, stored.Subtract(present))
	l.table.mutex.Unlock()
	return l.updateCatalog(v)
}

// listFileRanges returns the records that the sizes of the replica's files permit.
func (l *replicaLoader) listFileRanges(v *volume) (record.Set, error) {
	extents, err := l.disk.ListExtents(v.id)
	var present record.Set
	for _, extent := range extents {
		if count := min(extent.SizeBytes/record.Size, record.MaxIndex); count > 0 {
			present.Add(record.Range{Extent: extent.ID, End: count})
		}
	}
	return present, newLocalFault(err)
}

// scanVolume finds the valid records of a replica that has no catalog.
func (l *replicaLoader) scanVolume(v *volume) error {
	present, err := l.listFileRanges(v)
	if err != nil {
		return err
	}
	var absent, unreadable record.Set
	for _, extent := range present {
		// The previous process may have written records that it never synced.
		if err := l.files.useFile(fileKey{v.id, extent.Extent}, false, File.Sync); err != nil {
			unreadable.Add(extent)
		}
	}
	for _, chunk := range present.Split(chunkRecordCount) {
		if err := l.ctx.Err(); err != nil {
			return err
		}
		records, invalid, err := l.reader.readRecords(v, chunk)
		records.Release()
		if err != nil {
			unreadable.Add(chunk)
		} else {
			absent.AddAll(invalid)
		}
	}
	l.table.mutex.Lock()
	defer l.table.mutex.Unlock()
	v.setStored(present.Subtract(absent))
	v.loadState = loaded
	l.table.markDamaged(v, unreadable)
	return nil
}
