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

func (s *Server) handleRead(request *storagerpc.ReadRequest, respond func(*storagerpc.ReadReply, error)) {
	v, err := s.admitRead(request)
	if err != nil {
		respond(nil, err)
		return
	}
	s.runtime.Go(func() {
		records, err := s.serveRead(v, request)
		reply := &storagerpc.ReadReply{Attachment: rpc.Attachment{Data: records}, Unreadable: err != nil}
		if request.Unverified {
			err = nil
		}
		respond(reply, err)
		records.Release()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.queuedReadBytes -= request.RecordCount * record.Size
		s.releaseVolume(v)
	})
}

func (s *Server) admitRead(request *storagerpc.ReadRequest) (*volume, error) {
	if !isValidRequest(request.Address, request.RecordCount) {
		return nil, fmt.Errorf("%w: read of %d records at %v", storagerpc.ErrBadRequest, request.RecordCount, request.Address)
	}
	size := request.RecordCount * record.Size
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v := s.findVolume(request.Address.Volume)
	if v == nil {
		return nil, fmt.Errorf("%w: volume=%d", storagerpc.ErrUnknownVolume, request.Address.Volume)
	}
	if s.queuedReadBytes+size > s.options.MaxQueuedReadBytes {
		s.statistics.OverloadCount++
		return nil, fmt.Errorf("%w: MaxQueuedReadBytes=%d", rpc.ErrOverloaded, s.options.MaxQueuedReadBytes)
	}
	s.queuedReadBytes += size
	s.statistics.ReadCount++
	s.statistics.ReadBytes += uint64(size)
	v.userCount++
	return v, nil
}

func (s *Server) serveRead(v *volume, request *storagerpc.ReadRequest) (*buffer.Buffer, error) {
	s.readSlots.Acquire(1, sched.Forever)
	defer s.readSlots.Release(1)
	read := (*Server).readRecords
	if request.Unverified {
		read = (*Server).salvageRecords
	}
	records, invalid, err := read(s, v, request.Address.GetRange(request.RecordCount))
	if len(invalid) == 0 {
		return records, nil
	}
	s.mutex.Lock()
	s.markDamaged(v, invalid)
	s.mutex.Unlock()
	if err != nil || request.Unverified {
		return records, err
	}
	records.Release()
	return nil, fmt.Errorf("%w: volume=%d ranges=%+v", storagerpc.ErrDamaged, v.id, invalid[:1])
}

// readRecords returns the bytes of selected, and the records among them that
// are invalid. After an error, all of them count as invalid. The caller must
// hold a use of v, or be its task.
func (s *Server) readRecords(v *volume, selected record.Range) (records *buffer.Buffer, invalid record.Set, err error) {
	records = buffer.Allocate(int(selected.GetCount() * record.Size))
	err = s.files.useFile(fileKey{v.id, selected.Extent}, false, func(file File) error {
		return file.Read(records.Bytes, selected.Start*record.Size)
	})
	if errors.Is(err, fs.ErrNotExist) {
		clear(records.Bytes)
	} else if err != nil {
		records.Release()
		s.mutex.Lock()
		s.statistics.DiskErrorCount++
		s.mutex.Unlock()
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
func (s *Server) salvageRecords(v *volume, selected record.Range) (records *buffer.Buffer, invalid record.Set, err error) {
	if records, invalid, err = s.readRecords(v, selected); err == nil {
		return records, invalid, nil
	}
	records, invalid, err = buffer.Allocate(int(selected.GetCount()*record.Size)), nil, nil
	clear(records.Bytes)
	for index := selected.Start; index < selected.End; index++ {
		single, singleInvalid, singleErr := s.readRecords(v, record.Range{Extent: selected.Extent, Start: index, End: index + 1})
		copy(records.Bytes[(index-selected.Start)*record.Size:], single.GetBytes())
		single.Release()
		invalid.AddAll(singleInvalid)
		err = cmp.Or(err, singleErr)
	}
	return records, invalid, err
}
