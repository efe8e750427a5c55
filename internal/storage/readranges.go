package storage

import (
	"fmt"
	"sync/atomic"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// rangeTaskCount is the number of disk reads that one ReadRanges call has in flight.
const rangeTaskCount = 16

func (r *recordReader) handleReadRanges(request *storagerpc.RangesRequest, respond func(*storagerpc.ReadReply, error)) {
	offsets, err := r.admitRanges(request.Ranges)
	if err != nil {
		respond(nil, err)
		return
	}
	size := offsets[len(request.Ranges)]
	records, taskCount := buffer.Allocate(int(size)), min(rangeTaskCount, len(request.Ranges))
	var startedCount, endedTaskCount atomic.Int64
	for range taskCount {
		r.runtime.GoOnLoop(func() {
			for next := startedCount.Add(1) - 1; next < int64(len(request.Ranges)); next = startedCount.Add(1) - 1 {
				if destination := records.Bytes[offsets[next]:offsets[next+1]]; request.HasExpired(r.runtime.Now()) || !r.readRange(request.Ranges[next], destination) {
					clear(destination)
				}
			}
			if endedTaskCount.Add(1) < int64(taskCount) {
				return
			}
			respond(&storagerpc.ReadReply{Attachment: rpc.Attachment{Data: records}}, nil)
			records.Release()
			r.table.mutex.Lock()
			defer r.table.mutex.Unlock()
			r.queuedReadBytes -= size
		})
	}
}

// admitRanges returns the offset of each range in the reply, and then the reply's size. It leaves half of the queue to the reads of clients.
func (r *recordReader) admitRanges(ranges []storagerpc.RecordRange) ([]int64, error) {
	offsets := make([]int64, len(ranges)+1)
	for index, selected := range ranges {
		if !isValidRequest(selected.Address, selected.RecordCount) {
			return nil, fmt.Errorf("%w: read of %d records at %v", storagerpc.ErrBadRequest, selected.RecordCount, selected.Address)
		}
		offsets[index+1] = offsets[index] + selected.RecordCount*record.Size
	}
	size := offsets[len(ranges)]
	if size == 0 || size > storagerpc.MaxRecordCount*record.Size {
		return nil, fmt.Errorf("%w: the ranges have %d records, expected 1 to %d", storagerpc.ErrBadRequest, size/record.Size, storagerpc.MaxRecordCount)
	}
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	if r.queuedReadBytes+size > r.options.MaxQueuedBytes/2 {
		return nil, fmt.Errorf("%w: the reads exceed half of MaxQueuedBytes=%d", rpc.ErrOverloaded, r.options.MaxQueuedBytes)
	}
	r.queuedReadBytes += size
	r.table.statistics.ReadCount++
	r.table.statistics.ReadBytes += uint64(size)
	return offsets, nil
}

func (r *recordReader) readRange(selected storagerpc.RecordRange, destination []byte) (isRead bool) {
	r.table.mutex.Lock()
	v := r.table.findVolume(selected.Address.Volume)
	if v != nil {
		v.userCount++
	}
	r.table.mutex.Unlock()
	if v == nil {
		return false
	}
	r.concurrency.Acquire(1, sched.Forever)
	err := r.files.useFile(fileKey{v.id, selected.Address.Extent}, false, func(file File) error {
		return file.Read(selected.Address.Index*record.Size, destination)
	})
	r.concurrency.Release(1)
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.table.releaseVolume(v)
	return err == nil
}
