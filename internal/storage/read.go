package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// recordReader reads and verifies records, with one task of the event loop for each request.
type recordReader struct {
	runtime sched.Runtime
	options *Options
	files   *fileCache
	table   *replicaTable
	// Background reads of pieces have their own limit, so that no client waits for one.
	concurrency, pieceConcurrency *sched.Semaphore
	permits                       *permitTable
	// table.mutex guards queuedReadBytes.
	queuedReadBytes int64
}

func (r *recordReader) handleRead(request *storagerpc.ReadRequest, respond func(*storagerpc.ReadReply, error)) {
	v, err := r.admitRead(request)
	if err != nil {
		respond(nil, err)
		return
	}
	r.runtime.GoOnLoop(func() {
		records, err := r.serveRead(v, request)
		reply := &storagerpc.ReadReply{Attachment: rpc.Attachment{Data: records}, Unreadable: err != nil, HasPermitWaiters: r.permits.reads.hasWaiters()}
		if err == nil {
			r.permits.recordDiskTransfer(&r.permits.reads, len(records.GetBytes()))
		}
		if request.Unverified && records != nil {
			err = nil
		}
		respond(reply, err)
		records.Release()
		r.table.mutex.Lock()
		defer r.table.mutex.Unlock()
		r.queuedReadBytes -= request.RecordCount * record.Size
		r.table.releaseVolume(v)
	})
}

func (r *recordReader) admitRead(request *storagerpc.ReadRequest) (*volume, error) {
	if !isValidRequest(request.Address, request.RecordCount) {
		return nil, fmt.Errorf("%w: read of %d records at %v", storagerpc.ErrBadRequest, request.RecordCount, request.Address)
	}
	size := request.RecordCount * record.Size
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	v := r.table.findVolume(request.Address.Volume)
	if v == nil {
		return nil, fmt.Errorf("%w: volume=%d", storagerpc.ErrUnknownVolume, request.Address.Volume)
	}
	if r.queuedReadBytes+size > r.options.MaxQueuedBytes {
		r.table.statistics.OverloadCount++
		return nil, fmt.Errorf("%w: the reads exceed MaxQueuedBytes=%d", rpc.ErrOverloaded, r.options.MaxQueuedBytes)
	}
	r.queuedReadBytes += size
	r.table.statistics.ReadCount++
	r.table.statistics.ReadBytes += uint64(size)
	v.userCount++
	return v, nil
}

func (r *recordReader) serveRead(v *volume, request *storagerpc.ReadRequest) (*buffer.Buffer, error) {
	r.concurrency.Acquire(1, sched.Forever)
	defer r.concurrency.Release(1)
	if request.HasExpired(r.runtime.Now()) {
		return nil, rpc.ErrTimeout
	}
	read := (*recordReader).readRecords
	if request.Unverified {
		read = (*recordReader).salvageRecords
	}
	records, invalid, err := read(r, v, request.Address.GetRange(request.RecordCount))
	if len(invalid) == 0 {
		return records, nil
	}
	r.table.mutex.Lock()
	if !request.Unverified && v.listed && v.isCaughtUp() && !v.entry.Lost {
		// The caller has a pointer to the records. A scan cannot tell a corrupt record from one that was never written (R33).
		r.table.markMissing(v, invalid)
	} else {
		r.table.markDamaged(v, invalid)
	}
	cause := storagerpc.ErrDamaged
	if v.hasLostRecords(invalid) {
		cause = storagerpc.ErrLost
	}
	r.table.mutex.Unlock()
	if err != nil || request.Unverified {
		return records, err
	}
	records.Release()
	return nil, fmt.Errorf("%w: volume=%d ranges=%+v", cause, v.id, invalid[:1])
}

// readRecords returns the bytes of selected, and the records among them that
// are invalid. After an error, all of them count as invalid. The caller must
// hold a use of v, or be its task.
func (r *recordReader) readRecords(v *volume, selected record.Range) (records *buffer.Buffer, invalid record.Set, err error) {
	records = buffer.Allocate(int(selected.GetCount() * record.Size))
	err = r.files.useFile(fileKey{v.id, selected.Extent}, false, func(file File) error {
		return file.Read(selected.Start*record.Size, records.Bytes)
	})
	if errors.Is(err, fs.ErrNotExist) {
		clear(records.Bytes)
	} else if err != nil {
		records.Release()
		r.table.mutex.Lock()
		r.table.statistics.DiskErrorCount++
		r.table.mutex.Unlock()
		return nil, record.Set{selected}, fmt.Errorf("read %v: %w", selected.GetAddress(v.id), err)
	}
	address := selected.GetAddress(v.id)
	if record.AreValid(records.Bytes, address, selected.GetCount()) {
		return records, nil, nil
	}
	return records, record.Set{selected}.Subtract(record.FindValid(records.Bytes, address)), nil
}

// salvageRecords is readRecords, except that after a read error it reads each record
// by itself. It always returns a buffer, with zeros for the records that it cannot read.
func (r *recordReader) salvageRecords(v *volume, selected record.Range) (records *buffer.Buffer, invalid record.Set, err error) {
	if records, invalid, err = r.readRecords(v, selected); err == nil {
		return records, invalid, nil
	}
	records, invalid, err = buffer.Allocate(int(selected.GetCount()*record.Size)), nil, nil
	clear(records.Bytes)
	for index := selected.Start; index < selected.End; index++ {
		single, singleInvalid, singleErr := r.readRecords(v, record.Range{Extent: selected.Extent, Start: index, End: index + 1})
		copy(records.Bytes[(index-selected.Start)*record.Size:], single.GetBytes())
		single.Release()
		invalid.AddAll(singleInvalid)
		err = cmp.Or(err, singleErr)
	}
	return records, invalid, err
}

// verifyRecords reads selected unless v is being deleted, and schedules the repair of the invalid records. It returns a read error.
func (r *recordReader) verifyRecords(v *volume, selected record.Range) error {
	r.table.mutex.Lock()
	if v.removed {
		r.table.mutex.Unlock()
		return nil
	}
	v.userCount++
	r.table.mutex.Unlock()
	records, invalid, err := r.readRecords(v, selected)
	records.Release()
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	r.table.markDamaged(v, invalid)
	r.table.releaseVolume(v)
	return err
}
