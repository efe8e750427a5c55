package replication

import (
	"fmt"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
)

func (s *Server) registerPeerHandlers() {
	backendrpc.ExchangeHeartbeats.HandleInline(s.endpoint, func(request *backendrpc.Heartbeat, respond func(*backendrpc.Heartbeat, error)) {
		// Only a new boot needs a write to the disk. Any other heartbeat does not wait for a thread that merges may occupy.
		if set := s.view.Load().sets[request.Set]; set != nil && set.hasRecorded(request.Membership.Boots) {
			respond(s.handleHeartbeat(request))
		} else {
			s.endpoint.Runtime.Go(func() { respond(s.handleHeartbeat(request)) })
		}
	})
	backendrpc.CheckBoot.HandleInline(s.endpoint, func(route *backendrpc.PeerRoute, respond func(*rpc.Empty, error)) {
		respond(&rpc.Empty{}, s.checkBoot(*route))
	})
	backendrpc.GetDigests.Handle(s.endpoint, s.handleGetDigests)
	backendrpc.Diff.Handle(s.endpoint, s.handleDiff)
	backendrpc.Fetch.Handle(s.endpoint, s.handleFetch)
	backendrpc.Repair.Handle(s.endpoint, s.handleRepair)
}

func (s *Server) handleHeartbeat(request *backendrpc.Heartbeat) (*backendrpc.Heartbeat, error) {
	current := s.view.Load()
	set := current.sets[request.Set]
	switch {
	case s.ctx.Err() != nil:
		return nil, backendrpc.ErrStopped
	case set != nil && request.JoinIDs != current.ListJoinIDs(request.Set):
		return nil, fmt.Errorf("%w: replica set %v of %s has other members, so the sender's layout is of another history", backendrpc.ErrTopologyMismatch, request.Set, s.self.Name)
	case set == nil || request.Fingerprint != current.Fingerprint:
		if reply := s.buildFormerHeartbeat(current, request); reply != nil {
			return reply, nil
		}
		s.directory.RequestLayoutFromNextServer()
		return nil, fmt.Errorf("%w: %s is not in replica set %v of backend %016x", backendrpc.ErrTopologyMismatch, s.self.Name, request.Set, request.Fingerprint)
	case request.Position < 0 || request.Position >= backendrpc.ReplicaCount || request.Position == set.position:
		return nil, fmt.Errorf("%w: position %d is not a peer of %s", backendrpc.ErrInvalidRequest, request.Position, s.self.Name)
	}
	if err := set.receiveHeartbeat(request, false); err != nil {
		return nil, err
	}
	if request.Lineage != nil { // The sender may be about to record other boots.
		return set.buildHeartbeat(nil), nil
	}
	return set.buildHeartbeat(request), nil
}

func (s *Server) checkBoot(route backendrpc.PeerRoute) error {
	if s.ctx.Err() != nil {
		return backendrpc.ErrStopped
	}
	if set := s.view.Load().sets[route.Set]; set == nil || route.BootID == 0 || set.bootID.Load() != route.BootID {
		return fmt.Errorf("%w: %s is not boot %016x of replica set %v", backendrpc.ErrBootMismatch, s.self.Name, route.BootID, route.Set)
	}
	return nil
}

func (s *Server) handleGetDigests(request *backendrpc.DigestsRequest) (*backendrpc.DigestsReply, error) {
	if err := s.checkBoot(request.Route); err != nil {
		return nil, err
	}
	reply := &backendrpc.DigestsReply{Digests: make([]uint64, len(request.Groups))}
	for index, id := range request.Groups {
		replica, err := s.getGroup(placement.GroupID(id))
		if err != nil {
			return nil, err
		}
		reply.Digests[index] = replica.computeDigest()
	}
	return reply, nil
}

func (s *Server) handleDiff(request *backendrpc.DiffRequest) (*backendrpc.DiffReply, error) {
	if err := s.checkBoot(request.Route); err != nil {
		return nil, err
	}
	replica, err := s.getGroup(placement.GroupID(request.Group))
	if err != nil {
		return nil, err
	}
	return replica.listDifferences(request), nil
}

func (s *Server) handleFetch(request *backendrpc.FetchRequest) (*backendrpc.FetchReply, error) {
	if err := s.checkBoot(request.Route); err != nil {
		return nil, err
	}
	reply, size := &backendrpc.FetchReply{}, 0
	for _, key := range request.Keys {
		replica, err := s.locateGroup(key)
		var stamp backendrpc.Stamp
		var value *buffer.Buffer
		if err == nil {
			stamp, value, err = s.readRecord(replica, key, s.store.Read)
		}
		if err != nil {
			if reply.KeyCount > 0 {
				break
			}
			return nil, err
		}
		reply.KeyCount++
		if stamp.HasValue() {
			reply.Records = append(reply.Records, backendrpc.Record{Entry: backendrpc.Entry{Key: key, Stamp: stamp}, Value: value.Bytes})
		}
		if size += cap(value.GetBytes()); size >= s.options.MaxFetchBytes {
			break
		}
	}
	return reply, nil
}

func (s *Server) handleRepair(request *backendrpc.RepairRequest) (*rpc.Empty, error) {
	if err := s.checkBoot(request.Route); err != nil {
		return nil, err
	}
	records := make([]backendrpc.Record, len(request.Tombstones))
	for index, tombstone := range request.Tombstones {
		records[index].Entry = tombstone
	}
	replica, err := s.validateRecords(records)
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, s.applyWrite(write{group: replica, records: records})
}
