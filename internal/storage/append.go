package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// capacityFactor bounds a replica's size, as a multiple of its volume's
// capacity. The excess absorbs writes until a map replaces a full volume.
const capacityFactor = 4

// maxAppendWait is the longest that a client waits for an append that has arrived. A chunk's own deadline also allows for a slow link.
const maxAppendWait = 10 * time.Second

// recordWriter writes records durably, with one task of the event loop for each extent that has queued writes.
type recordWriter struct {
	runtime sched.Runtime
	logger  *slog.Logger
	options *Options
	health  *diskHealth
	files   *fileCache
	table   *replicaTable
	permits *permitTable
	// table.mutex guards the remaining fields.
	queuedAppendBytes int64
	// reply is shared by all appends with the same answer, and is never modified.
	reply *storagerpc.AppendReply
}

func (w *recordWriter) handleAppend(request *storagerpc.AppendRequest, respond func(*storagerpc.AppendReply, error)) {
	records := request.Data.GetBytes()
	count, size := int64(len(records)/record.Size), int64(len(records))
	if !isValidRequest(request.Address, count) || !record.AreValid(records, request.Address, count) {
		request.Data.Release()
		respond(nil, fmt.Errorf("%w: append of %d bytes at %v has a bad address, length or checksum", storagerpc.ErrBadRequest, size, request.Address))
		return
	}
	request.LimitDeadline(w.runtime.Now() + maxAppendWait)
	appended := write{address: request.Address, records: records, attachment: request.Data, deadline: request.Deadline, mayUseHeadroom: request.MayUseHeadroom, respond: respond}

	w.table.mutex.Lock()
	var err error
	switch w.queuedAppendBytes += appended.getMemoryBytes(); {
	case w.queuedAppendBytes > w.options.MaxQueuedBytes:
		w.table.statistics.OverloadCount++
		err = fmt.Errorf("%w: the appends exceed MaxQueuedBytes=%d", rpc.ErrOverloaded, w.options.MaxQueuedBytes)
	case w.table.findVolume(request.Address.Volume) == nil && w.table.getMapVersion() < request.MapVersion:
		w.startAppendAfterMap(request.MapVersion, appended)
	default:
		err = w.admitAppend(appended)
	}
	w.table.mutex.Unlock()
	if err != nil {
		w.rejectAppend(appended, err)
	}
}

func isValidRequest(address record.Address, count int64) bool {
	return count <= storagerpc.MaxRecordCount && address.GetRange(count).IsValid()
}

func (w *recordWriter) startAppendAfterMap(version clustermap.Version, appended write) {
	w.runtime.Go(func() {
		err := w.table.waitForMap(version)
		if err == nil {
			w.table.mutex.Lock()
			err = w.admitAppend(appended)
			w.table.mutex.Unlock()
		}
		if err != nil {
			w.rejectAppend(appended, err)
		}
	})
}

func (w *recordWriter) rejectAppend(appended write, err error) {
	w.table.mutex.Lock()
	w.queuedAppendBytes -= appended.getMemoryBytes()
	w.table.mutex.Unlock()
	appended.finish(nil, err)
}

// admitAppend requires w.table.mutex. It calls appended.respond later only if it returns nil.
func (w *recordWriter) admitAppend(appended write) error {
	v := w.table.findVolume(appended.address.Volume)
	if v == nil {
		return fmt.Errorf("%w: volume=%d", storagerpc.ErrUnknownVolume, appended.address.Volume)
	}
	if !v.acceptsAppends() || !v.listed || v.usedBytes/capacityFactor >= v.entry.CapacityBytes {
		return fmt.Errorf("%w: volume=%d", storagerpc.ErrSealed, v.id)
	}
	if err := w.enqueueWrite(v, appended); err != nil {
		return err
	}
	v.pendingAppendCount++
	w.table.statistics.AppendCount++
	w.table.statistics.AppendBytes += uint64(len(appended.records))
	return nil
}

// enqueueWrite requires w.table.mutex. It calls added.respond later only if it returns nil.
func (w *recordWriter) enqueueWrite(v *volume, added write) error {
	if v.removed {
		return fmt.Errorf("%w: volume=%d", storagerpc.ErrUnknownVolume, v.id)
	}
	if !w.table.allocateSpace(v, &added) {
		return fmt.Errorf("%w: ReserveBytes=%d MaxUsedBytes=%d", storagerpc.ErrDiskFull, w.options.ReserveBytes, w.options.MaxUsedBytes)
	}
	extent := added.address.Extent
	queue := v.writeQueues[extent]
	if queue == nil {
		if v.writeQueues == nil {
			v.writeQueues = map[uint64]*writeQueue{}
		}
		queue = newWriteQueue(added.isAppend())
		queue.drainTask = func() { w.drainWriteQueue(v, extent, queue) }
		v.writeQueues[extent] = queue
	}
	queue.writes = append(queue.writes, added)
	if !queue.isDraining {
		queue.isDraining = true
		v.userCount++
		w.runtime.GoOnLoop(queue.drainTask)
	}
	return nil
}

func (w *recordWriter) drainWriteQueue(v *volume, extent uint64, queue *writeQueue) {
	var err error
	for {
		w.table.mutex.Lock()
		if !queue.takeGroup() {
			if queue.isDraining = false; queue.tail == nil || v.catalog == catalogSaved {
				delete(v.writeQueues, extent)
			}
			w.table.releaseVolume(v)
			w.table.mutex.Unlock()
			return
		}
		mustExist := v.hasIntactRecords(extent)
		w.table.mutex.Unlock()
		if queue.hasGroupExpired(w.runtime.Now()) {
			w.finishWrites(v, queue.group, rpc.ErrTimeout)
			continue
		}
		if err == nil { // After an error, the writes that were queued behind it fail too.
			err = w.writeGroup(v, extent, queue, mustExist)
		}
		w.finishWrites(v, queue.group, err)
	}
}

// writeGroup stores queue.group. If mustExist is set, it does not create the file, whose size would hide the absence of its earlier records (R33).
func (w *recordWriter) writeGroup(v *volume, extent uint64, queue *writeQueue, mustExist bool) error {
	key := fileKey{v.id, extent}
	err := w.files.useFile(key, !mustExist, func(file File) error { return queue.writeGroup(file, w.options.PrewriteBytes) })
	if !mustExist || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	w.table.markDamaged(v, key.getRecords())
	return fmt.Errorf("%w: %w", ErrUnlinked, err)
}

func (w *recordWriter) finishWrites(v *volume, writes []write, err error) {
	w.table.mutex.Lock()
	if err == nil {
		w.table.statistics.SyncCount++
	} else if !errors.Is(err, rpc.ErrTimeout) { // An expired group was not written.
		w.table.statistics.DiskErrorCount++
		w.logger.Error("write failed; the replica is sealed", "volume", v.id, "error", err)
		v.stopAppends()
		if !errors.Is(err, ErrUnlinked) {
			w.health.recordError(err)
		}
		if isOutOfSpace(err) {
			w.table.space, err = diskSpace{capacityBytes: w.table.space.capacityBytes}, fmt.Errorf("%w: %w", storagerpc.ErrDiskFull, err)
		}
	}
	previousBytes := v.usedBytes
	for _, finished := range writes {
		if finished.isAppend() {
			v.pendingAppendCount--
			w.queuedAppendBytes -= finished.getMemoryBytes()
		}
		if err == nil {
			v.usedBytes += v.stored.Add(finished.address.GetRange(int64(len(finished.records)/record.Size))) * record.Size
		}
	}
	if v.isOpenInMap() && (!v.acceptsAppends() || previousBytes < v.entry.CapacityBytes && v.usedBytes >= v.entry.CapacityBytes) {
		w.table.recordStatusChange()
	}
	if !v.acceptsAppends() && v.pendingAppendCount == 0 {
		w.table.volumeChanged.Broadcast()
	}
	current := storagerpc.AppendReply{MapVersion: w.table.getMapVersion(), HasPermitWaiters: w.permits.appends.hasWaiters()}
	if w.reply == nil || *w.reply != current {
		w.reply = new(current)
	}
	reply := w.reply
	w.table.mutex.Unlock()
	for _, finished := range writes {
		if err == nil && finished.isAppend() {
			w.permits.recordDiskTransfer(&w.permits.appends, len(finished.records))
		}
		finished.finish(reply, err)
	}
}
