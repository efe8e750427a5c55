package storage

import (
	"fmt"
	"log/slog"

	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// capacityFactor bounds a replica's size, as a multiple of its volume's
// capacity. The excess absorbs writes until a map replaces a full volume.
const capacityFactor = 4

// write is a run of valid records that waits for the disk.
type write struct {
	address record.Address
	records []byte
	// isAppend is set for a gateway's write, which a seal must wait for.
	isAppend       bool
	mayUseHeadroom bool
	// done is called without replicaTable.mutex, after the records are synced or have failed.
	done func(error)
}

// writeQueue holds the writes that wait for one extent. One goroutine writes
// and syncs them, so that one sync serves many, and a sync error is reported
// to exactly the writes that it may have lost.
type writeQueue struct{ writes []write }

// takeGroup removes the writes of the next sync. It limits them, so that a backlog is acknowledged steadily.
func (q *writeQueue) takeGroup() []write {
	const groupBytes = 2 << 20
	count := 0
	for size := 0; count < len(q.writes) && size < groupBytes; count++ {
		size += len(q.writes[count].records)
	}
	group := q.writes[:count:count]
	q.writes = q.writes[count:]
	return group
}

// recordWriter writes and syncs records, with one goroutine for each extent that has queued writes.
type recordWriter struct {
	runtime sched.Runtime
	logger  *slog.Logger
	options *Options
	health  *diskHealth
	files   *fileCache
	table   *replicaTable
	// table.mutex guards queuedAppendBytes.
	queuedAppendBytes int64
}

func (w *recordWriter) handleAppend(request *storagerpc.AppendRequest, respond func(*storagerpc.AppendReply, error)) {
	records := request.Data.GetBytes()
	count, size := int64(len(records)/record.Size), int64(len(records))
	if !isValidRequest(request.Address, count) || !record.AreValid(records, request.Address, count) {
		request.Data.Release()
		respond(nil, fmt.Errorf("%w: append of %d bytes at %v has a bad address, length or checksum", storagerpc.ErrBadRequest, size, request.Address))
		return
	}
	finish := func(err error) {
		request.Data.Release()
		w.table.mutex.Lock()
		w.queuedAppendBytes -= size
		reply := &storagerpc.AppendReply{MapVersion: w.table.getMapVersion()}
		w.table.mutex.Unlock()
		respond(reply, err)
	}
	appended := write{address: request.Address, records: records, isAppend: true, mayUseHeadroom: request.MayUseHeadroom, done: finish}

	w.table.mutex.Lock()
	var err error
	switch w.queuedAppendBytes += size; {
	case w.queuedAppendBytes > w.options.MaxQueuedAppendBytes:
		w.table.statistics.OverloadCount++
		err = fmt.Errorf("%w: MaxQueuedAppendBytes=%d", rpc.ErrOverloaded, w.options.MaxQueuedAppendBytes)
	case w.table.findVolume(request.Address.Volume) == nil && w.table.getMapVersion() < request.MapVersion:
		w.runtime.Go(func() { w.appendAfterMap(request, appended) })
	default:
		err = w.admitAppend(appended)
	}
	w.table.mutex.Unlock()
	if err != nil {
		finish(err)
	}
}

func isValidRequest(address record.Address, count int64) bool {
	return count <= storagerpc.MaxRecordCount && address.GetRange(count).IsValid()
}

func (w *recordWriter) appendAfterMap(request *storagerpc.AppendRequest, appended write) {
	err := w.table.waitForMap(request.MapVersion)
	if err == nil {
		w.table.mutex.Lock()
		err = w.admitAppend(appended)
		w.table.mutex.Unlock()
	}
	if err != nil {
		appended.done(err)
	}
}

// admitAppend requires w.table.mutex. It calls appended.done later only if it returns nil.
func (w *recordWriter) admitAppend(appended write) error {
	v := w.table.findVolume(appended.address.Volume)
	if v == nil {
		return fmt.Errorf("%w: volume=%d", storagerpc.ErrUnknownVolume, appended.address.Volume)
	}
	if v.sealed || !v.listed || v.usedBytes/capacityFactor >= v.entry.CapacityBytes {
		return fmt.Errorf("%w: volume=%d", storagerpc.ErrSealed, v.id)
	}
	if err := w.enqueueWrite(v, appended); err != nil {
		return err
	}
	if extent := appended.address.Extent; v.tails[extent] == nil {
		v.tails[extent] = newExtentTail()
	}
	v.pendingAppendCount++
	w.table.statistics.AppendCount++
	w.table.statistics.AppendBytes += uint64(len(appended.records))
	return nil
}

// enqueueWrite requires w.table.mutex. It calls added.done later only if it returns nil.
func (w *recordWriter) enqueueWrite(v *volume, added write) error {
	size := int64(len(added.records))
	if v.removed {
		return fmt.Errorf("%w: volume=%d", storagerpc.ErrUnknownVolume, v.id)
	}
	if !w.table.space.allocateBytes(size, added.mayUseHeadroom) {
		return fmt.Errorf("%w: ReserveBytes=%d MaxUsedBytes=%d", storagerpc.ErrDiskFull, w.options.ReserveBytes, w.options.MaxUsedBytes)
	}
	extent := added.address.Extent
	queue := v.writeQueues[extent]
	if queue == nil {
		if v.writeQueues == nil {
			v.writeQueues = map[uint64]*writeQueue{}
		}
		queue = &writeQueue{}
		v.writeQueues[extent] = queue
		v.userCount++
		w.runtime.Go(func() { w.drainWriteQueue(v, extent, queue) })
	}
	queue.writes = append(queue.writes, added)
	return nil
}

func (w *recordWriter) drainWriteQueue(v *volume, extent uint64, queue *writeQueue) {
	var err error
	for {
		w.table.mutex.Lock()
		writes, tail := queue.takeGroup(), v.tails[extent]
		if len(writes) == 0 {
			delete(v.writeQueues, extent)
			w.table.releaseVolume(v)
			w.table.mutex.Unlock()
			return
		}
		w.table.mutex.Unlock()
		if err == nil { // After an error, the writes that were queued behind it fail too.
			err = w.files.useFile(fileKey{v.id, extent}, true, func(file File) error { return w.writeAndSync(file, writes, tail) })
		}
		w.finishWrites(v, writes, err)
	}
}

func (w *recordWriter) writeAndSync(file File, writes []write, tail *extentTail) error {
	for _, next := range writes {
		if err := file.Write(next.records, next.address.Index*record.Size); err != nil {
			return err
		}
	}
	if tail != nil {
		if err := tail.prewriteZeros(file, writes, w.options.PrewriteBytes); err != nil {
			return err
		}
	}
	return file.Sync()
}

func (w *recordWriter) finishWrites(v *volume, writes []write, err error) {
	w.table.mutex.Lock()
	if err == nil {
		w.table.statistics.SyncCount++
	} else {
		w.table.statistics.DiskErrorCount++
		w.logger.Error("write failed; the replica is sealed", "volume", v.id, "error", err)
		v.sealed = true
		if w.health.recordError(err); isOutOfSpace(err) {
			w.table.space.freeBytes, w.table.space.headroomBytes, err = 0, 0, fmt.Errorf("%w: %w", storagerpc.ErrDiskFull, err)
		}
	}
	for _, finished := range writes {
		if finished.isAppend {
			v.pendingAppendCount--
		}
		if err == nil {
			v.usedBytes += v.stored.Add(finished.address.GetRange(int64(len(finished.records)/record.Size))) * record.Size
		}
	}
	if v.sealed && v.pendingAppendCount == 0 {
		w.table.volumeChanged.Broadcast()
	}
	w.table.mutex.Unlock()
	for _, finished := range writes {
		finished.done(err)
	}
}
