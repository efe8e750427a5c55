package storage

import (
	"fmt"

	"tenure/internal/platform/rpc"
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
	// done is called without Server.mutex, after the records are synced or have failed.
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

func (s *Server) handleAppend(request *storagerpc.AppendRequest, respond func(*storagerpc.AppendReply, error)) {
	records := request.Data.GetBytes()
	count, size := int64(len(records)/record.Size), int64(len(records))
	if !isValidRequest(request.Address, count) || !record.AreValid(records, request.Address, count) {
		request.Data.Release()
		respond(nil, fmt.Errorf("%w: append of %d bytes at %v has a bad address, length or checksum", storagerpc.ErrBadRequest, size, request.Address))
		return
	}
	finish := func(err error) {
		request.Data.Release()
		s.mutex.Lock()
		s.queuedAppendBytes -= size
		reply := &storagerpc.AppendReply{MapVersion: s.getMapVersion()}
		s.mutex.Unlock()
		respond(reply, err)
	}
	appended := write{address: request.Address, records: records, isAppend: true, mayUseHeadroom: request.MayUseHeadroom, done: finish}

	s.mutex.Lock()
	var err error
	switch s.queuedAppendBytes += size; {
	case s.queuedAppendBytes > s.options.MaxQueuedAppendBytes:
		s.statistics.OverloadCount++
		err = fmt.Errorf("%w: MaxQueuedAppendBytes=%d", rpc.ErrOverloaded, s.options.MaxQueuedAppendBytes)
	case s.findVolume(request.Address.Volume) == nil && s.getMapVersion() < request.MapVersion:
		s.runtime.Go(func() { s.appendAfterMap(request, appended) })
	default:
		err = s.admitAppend(appended)
	}
	s.mutex.Unlock()
	if err != nil {
		finish(err)
	}
}

func isValidRequest(address record.Address, count int64) bool {
	return count <= storagerpc.MaxRecordCount && address.GetRange(count).IsValid()
}

func (s *Server) appendAfterMap(request *storagerpc.AppendRequest, appended write) {
	err := s.waitForMap(request.MapVersion)
	if err == nil {
		s.mutex.Lock()
		err = s.admitAppend(appended)
		s.mutex.Unlock()
	}
	if err != nil {
		appended.done(err)
	}
}

// admitAppend requires s.mutex. It calls appended.done later only if it returns nil.
func (s *Server) admitAppend(appended write) error {
	v := s.findVolume(appended.address.Volume)
	if v == nil {
		return fmt.Errorf("%w: volume=%d", storagerpc.ErrUnknownVolume, appended.address.Volume)
	}
	if v.sealed || !v.listed || v.usedBytes/capacityFactor >= v.entry.CapacityBytes {
		return fmt.Errorf("%w: volume=%d", storagerpc.ErrSealed, v.id)
	}
	if err := s.enqueueWrite(v, appended); err != nil {
		return err
	}
	if extent := appended.address.Extent; v.tails[extent] == nil {
		v.tails[extent] = newExtentTail()
	}
	v.pendingAppendCount++
	s.statistics.AppendCount++
	s.statistics.AppendBytes += uint64(len(appended.records))
	return nil
}

// enqueueWrite requires s.mutex. It calls added.done later only if it returns nil.
func (s *Server) enqueueWrite(v *volume, added write) error {
	size := int64(len(added.records))
	if v.removed {
		return fmt.Errorf("%w: volume=%d", storagerpc.ErrUnknownVolume, v.id)
	}
	if added.mayUseHeadroom && s.freeBytes < size && s.headroomBytes >= size {
		s.freeBytes, s.headroomBytes = s.freeBytes+size, s.headroomBytes-size
	}
	if s.freeBytes < size {
		s.freeBytes = 0
		return fmt.Errorf("%w: ReserveBytes=%d MaxUsedBytes=%d", storagerpc.ErrDiskFull, s.options.ReserveBytes, s.options.MaxUsedBytes)
	}
	s.freeBytes -= size
	extent := added.address.Extent
	queue := v.writeQueues[extent]
	if queue == nil {
		if v.writeQueues == nil {
			v.writeQueues = map[uint64]*writeQueue{}
		}
		queue = &writeQueue{}
		v.writeQueues[extent] = queue
		v.userCount++
		s.runtime.Go(func() { s.drainWriteQueue(v, extent, queue) })
	}
	queue.writes = append(queue.writes, added)
	return nil
}

func (s *Server) drainWriteQueue(v *volume, extent uint64, queue *writeQueue) {
	var err error
	for {
		s.mutex.Lock()
		writes, tail := queue.takeGroup(), v.tails[extent]
		if len(writes) == 0 {
			delete(v.writeQueues, extent)
			s.releaseVolume(v)
			s.mutex.Unlock()
			return
		}
		s.mutex.Unlock()
		if err == nil { // After an error, the writes that were queued behind it fail too.
			err = s.files.useFile(fileKey{v.id, extent}, true, func(file File) error { return s.writeAndSync(file, writes, tail) })
		}
		s.finishWrites(v, writes, err)
	}
}

func (s *Server) writeAndSync(file File, writes []write, tail *extentTail) error {
	for _, next := range writes {
		if err := file.Write(next.records, next.address.Index*record.Size); err != nil {
			return err
		}
	}
	if tail != nil {
		if err := tail.prewriteZeros(file, writes, s.options.PrewriteBytes); err != nil {
			return err
		}
	}
	return file.Sync()
}

func (s *Server) finishWrites(v *volume, writes []write, err error) {
	s.mutex.Lock()
	if err == nil {
		s.statistics.SyncCount++
	} else {
		s.statistics.DiskErrorCount++
		s.dependencies.Logger.Error("write failed; the replica is sealed", "volume", v.id, "error", err)
		v.sealed = true
		if s.disk.recordError(err); isOutOfSpace(err) {
			s.freeBytes, s.headroomBytes, err = 0, 0, fmt.Errorf("%w: %w", storagerpc.ErrDiskFull, err)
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
		s.volumeChanged.Broadcast()
	}
	s.mutex.Unlock()
	for _, finished := range writes {
		finished.done(err)
	}
}
