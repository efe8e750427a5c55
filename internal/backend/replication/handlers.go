package replication

import (
	"fmt"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
)

func (s *Server) registerClientHandlers() {
	backendrpc.ProbeDisk.Handle(s.endpoint, s.store.handleProbeDisk)
	backendrpc.Put.HandleInline(s.endpoint, s.handlePut)
	backendrpc.Delete.HandleInline(s.endpoint, s.handleDelete)
	backendrpc.Get.HandleInline(s.endpoint, s.handleGet)
	backendrpc.List.HandleInline(s.endpoint, func(request *backendrpc.ListRequest, respond func(*backendrpc.ListReply, error)) {
		respond(s.handleList(request))
	})
	backendrpc.CheckSpace.HandleInline(s.endpoint, func(request *backendrpc.SpaceRequest, respond func(*backendrpc.WriteReply, error)) {
		respond(s.handleCheckSpace(request))
	})
	backendrpc.GetStatus.HandleInline(s.endpoint, func(_ *rpc.Empty, respond func(*backendrpc.Status, error)) {
		respond(new(s.GetStatus()), nil)
	})
}

// validateRecords returns the one group to which all records belong.
func (s *Server) validateRecords(records []backendrpc.Record) (*group, error) {
	if len(records) == 0 {
		return nil, fmt.Errorf("%w: the write has no keys", backendrpc.ErrInvalidRequest)
	}
	var common *group
	for _, record := range records {
		key, stamp := record.Entry.Key, record.Entry.Stamp
		replica, err := s.locateGroup(key)
		switch {
		case err != nil:
			return nil, err
		case common != nil && replica != common:
			return nil, fmt.Errorf("%w: the write spans groups %d and %d", backendrpc.ErrInvalidRequest, common.id, replica.id)
		case stamp.Version == 0 || len(record.Value) > backend.MaxValueBytes || (stamp.Deleted && stamp.Checksum != 0):
			return nil, fmt.Errorf("%w: key=%q stamp=%+v value_bytes=%d", backendrpc.ErrInvalidRequest, key, stamp, len(record.Value))
		case !stamp.Deleted && backendrpc.ComputeChecksum(record.Value) != stamp.Checksum:
			return nil, fmt.Errorf("%w: received value of key %q fails its checksum", backendrpc.ErrCorrupt, key)
		}
		common = replica
	}
	return common, nil
}

// submitClientWrite stores records even while the group catches up, which
// shortens the next merge, but it acknowledges them only if it had caught up.
// A boot that the client has not verified stores nothing, and neither does a process without a boot, whose disk may be of another history (R32).
func (s *Server) submitClientWrite(route backendrpc.Route, verified backendrpc.BootIDs, request write, value *buffer.Buffer, respond func(*backendrpc.WriteReply, error)) {
	replica, err := s.validateRecords(request.records)
	var admitted admission
	if err == nil {
		admitted, err = s.admitRequest(route, replica)
	}
	if err != nil {
		value.Release()
		respond(nil, err)
		return
	}
	bootID := admitted.set.bootID.Load()
	isSkipped := verified != backendrpc.BootIDs{} && verified[admitted.set.position] != bootID || bootID == 0
	request.group, request.done = replica, func(conflictVersion uint64, err error) {
		value.Release()
		reply := &backendrpc.WriteReply{ConflictVersion: conflictVersion, SpaceLevel: uint8(admitted.set.getSpaceLevel()), IsSkipped: isSkipped}
		if err == nil {
			reply.BootIDs, reply.Progress, err = s.confirmReply(admitted)
		}
		respond(reply, err)
	}
	if isSkipped {
		request.done(0, nil)
		return
	}
	admitted.set.markWritten(admitted.bootID)
	s.submitWrite(request)
}

func (s *Server) handlePut(request *backendrpc.PutRequest, respond func(*backendrpc.WriteReply, error)) {
	s.counters.putCount.Add(1)
	s.counters.putBytes.Add(int64(len(request.Data.GetBytes())))
	records := []backendrpc.Record{{Entry: request.Entry, Value: request.Data.GetBytes()}}
	s.submitClientWrite(request.Route, request.VerifiedBootIDs, write{records: records, deadline: request.Deadline}, request.Data, respond)
}

func (s *Server) handleDelete(request *backendrpc.DeleteRequest, respond func(*backendrpc.WriteReply, error)) {
	s.counters.deletedKeyCount.Add(int64(len(request.Keys)))
	records := make([]backendrpc.Record, len(request.Keys))
	for index, key := range request.Keys {
		records[index].Entry = backendrpc.Entry{Key: key, Stamp: backendrpc.Stamp{Version: request.Version, Deleted: true}}
	}
	s.submitClientWrite(request.Route, request.VerifiedBootIDs, write{records: records}, nil, respond)
}

func (s *Server) admitRead(route backendrpc.Route, key string) (admitted admission, err error) {
	replica, err := s.locateGroup(key)
	if err == nil {
		admitted, err = s.admitRequest(route, replica)
	}
	if err == nil && admitted.bootID == 0 {
		err = backendrpc.ErrCatchingUp
	}
	return admitted, err
}

// handleGet itself answers only for a key without a value, such as an absent fence.
func (s *Server) handleGet(request *backendrpc.GetRequest, respond func(*backendrpc.GetReply, error)) {
	s.counters.getCount.Add(1)
	admitted, err := s.admitRead(request.Route, request.Key)
	if err != nil {
		respond(nil, err)
	} else if stamp := admitted.group.findStamp(request.Key); !stamp.HasValue() {
		s.answerGet(pendingGet{request, admitted, respond}, stamp, nil)
	} else {
		s.readQueues[admitted.group.id.GetClass()].enqueueGet(pendingGet{request, admitted, respond})
	}
}

func (g pendingGet) getRange() backend.GetOptions {
	return backend.GetOptions{Offset: int(g.request.Offset), Length: int(g.request.Length)}
}

func isRange(selected backend.GetOptions) bool { return selected.Offset != 0 || selected.Length != 0 }

// answerGet releases value, which is nil or the requested range.
func (s *Server) answerGet(get pendingGet, stamp backendrpc.Stamp, value *buffer.Buffer) {
	if value != nil && isRange(get.getRange()) {
		stamp.Checksum = backendrpc.ComputeChecksum(value.Bytes)
	}
	bootIDs, progress, err := s.confirmReply(get.admitted)
	get.respond(&backendrpc.GetReply{BootIDs: bootIDs, Stamp: stamp, Progress: progress, Attachment: rpc.Attachment{Data: value}}, err)
	value.Release()
}

// extractRange copies a range of value, and releases value. A reply is queued until the loop's turn
// ends, so a burst of gets that each kept a whole value would allocate without bound and stall the loop.
func extractRange(value *buffer.Buffer, options backend.GetOptions) *buffer.Buffer {
	if value == nil || !isRange(options) {
		return value
	}
	defer value.Release()
	return buffer.Clone(options.ClipValue(value.Bytes))
}

func (s *Server) handleList(request *backendrpc.ListRequest) (*backendrpc.ListReply, error) {
	s.counters.listCount.Add(1)
	admitted, err := s.admitRead(request.Route, request.Start)
	if err != nil {
		return nil, err
	}
	if request.Limit < 1 {
		return nil, fmt.Errorf("%w: list limit is %d, expected at least 1", backendrpc.ErrInvalidRequest, request.Limit)
	}
	reply := &backendrpc.ListReply{}
	reply.Entries, reply.Truncated = admitted.group.listEntries(request.Start, request.End, request.Limit)
	// A reader of the first key lists again until it can get the value. If that is a failed put, only the peers' lists agree with every get.
	if count := len(reply.Entries); request.Limit == 1 && count > 0 && admitted.group.getState(reply.Entries[count-1].Key).isCorrupt {
		return nil, fmt.Errorf("%w: the first listed key %q has a corrupt value", backendrpc.ErrCorrupt, reply.Entries[count-1].Key)
	}
	reply.BootIDs, reply.Progress, err = s.confirmReply(admitted)
	return reply, err
}

func (s *Server) handleCheckSpace(request *backendrpc.SpaceRequest) (*backendrpc.WriteReply, error) {
	set := s.view.Load().servingSets[placement.GroupID(request.Group).GetSlot()]
	if set == nil {
		return nil, fmt.Errorf("%w: %s does not serve group %d", backendrpc.ErrTopologyMismatch, s.self.Name, request.Group)
	}
	return &backendrpc.WriteReply{SpaceLevel: uint8(set.getSpaceLevel())}, nil
}
