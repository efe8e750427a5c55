package replication

import (
	"fmt"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/placement"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
)

func (s *Server) registerPeerHandlers() {
	backendrpc.GetBootID.HandleInline(s.endpoint, func(request *backendrpc.PeerRequest, respond func(*backendrpc.BootIDReply, error)) {
		respond(&backendrpc.BootIDReply{BootID: s.bootIDs[s.selfIndex].Load()}, s.checkRoute(request.Route))
	})
	backendrpc.Announce.Handle(s.endpoint, s.handleAnnounce)
	backendrpc.GetDigests.Handle(s.endpoint, s.handleGetDigests)
	backendrpc.Diff.Handle(s.endpoint, s.handleDiff)
	backendrpc.Fetch.Handle(s.endpoint, s.handleFetch)
	backendrpc.Repair.Handle(s.endpoint, s.handleRepair)
}

// handleAnnounce never records the announced ID, because the announcement may
// be a delayed one from an earlier boot (R3).
func (s *Server) handleAnnounce(request *backendrpc.AnnounceRequest) (*rpc.Empty, error) {
	if err := s.checkRoute(request.Route); err != nil {
		return nil, err
	}
	if request.SenderIndex < 0 || request.SenderIndex >= len(s.peers) || s.peers[request.SenderIndex] == nil {
		return nil, fmt.Errorf("%w: server %d is not a peer of %s", backendrpc.ErrInvalidRequest, request.SenderIndex, s.getName())
	}
	sender := s.peers[request.SenderIndex]
	if err := sender.fetchBootID(); err != nil {
		return nil, err
	}
	if recorded := s.bootIDs[sender.index].Load(); recorded != request.BootID {
		return nil, fmt.Errorf("boot ID %016x was announced, but the process at %s has %016x", request.BootID, sender.address, recorded)
	}
	sender.retry.Notify()
	return &rpc.Empty{}, nil
}

func (s *Server) handleGetDigests(request *backendrpc.DigestsRequest) (*backendrpc.DigestsReply, error) {
	if err := s.checkRoute(request.Route); err != nil {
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
	if err := s.checkRoute(request.Route); err != nil {
		return nil, err
	}
	replica, err := s.getGroup(placement.GroupID(request.Group))
	if err != nil {
		return nil, err
	}
	return replica.listDifferences(request.Start, &request.Buckets), nil
}

func (s *Server) handleFetch(request *backendrpc.FetchRequest) (*backendrpc.FetchReply, error) {
	if err := s.checkRoute(request.Route); err != nil {
		return nil, err
	}
	reply, size := &backendrpc.FetchReply{}, 0
	for _, key := range request.Keys {
		replica, err := s.locateGroup(key)
		var stamp backendrpc.Stamp
		var value *buffer.Buffer
		if err == nil {
			stamp, value, err = s.readRecord(replica, key)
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
	if err := s.checkRoute(request.Route); err != nil {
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
