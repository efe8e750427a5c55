package replication

import (
	"fmt"

	"tenure/internal/backend/placement"
	"tenure/internal/backend/wire"
	"tenure/internal/buffer"
	"tenure/internal/rpc"
)

func (s *Server) registerPeerHandlers() {
	wire.GetBootID.HandleInline(s.endpoint, func(request *wire.PeerRequest, respond func(*wire.BootIDReply, error)) {
		respond(&wire.BootIDReply{BootID: s.bootIDs[s.selfIndex].Load()}, s.checkRoute(request.Route))
	})
	wire.Announce.Handle(s.endpoint, s.handleAnnounce)
	wire.GetDigests.Handle(s.endpoint, s.handleGetDigests)
	wire.Diff.Handle(s.endpoint, s.handleDiff)
	wire.Fetch.Handle(s.endpoint, s.handleFetch)
	wire.Repair.Handle(s.endpoint, s.handleRepair)
}

// handleAnnounce never records the announced ID, because the announcement may
// be a delayed one from an earlier boot (R3).
func (s *Server) handleAnnounce(request *wire.AnnounceRequest) (*rpc.Empty, error) {
	if err := s.checkRoute(request.Route); err != nil {
		return nil, err
	}
	if request.SenderIndex < 0 || request.SenderIndex >= len(s.peers) || s.peers[request.SenderIndex] == nil {
		return nil, fmt.Errorf("%w: server %d is not a peer of %s", wire.ErrInvalidRequest, request.SenderIndex, s.getName())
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

func (s *Server) handleGetDigests(request *wire.DigestsRequest) (*wire.DigestsReply, error) {
	if err := s.checkRoute(request.Route); err != nil {
		return nil, err
	}
	reply := &wire.DigestsReply{Digests: make([]uint64, len(request.Groups))}
	for index, id := range request.Groups {
		replica, err := s.getGroup(placement.GroupID(id))
		if err != nil {
			return nil, err
		}
		reply.Digests[index] = replica.computeDigest()
	}
	return reply, nil
}

func (s *Server) handleDiff(request *wire.DiffRequest) (*wire.DiffReply, error) {
	if err := s.checkRoute(request.Route); err != nil {
		return nil, err
	}
	replica, err := s.getGroup(placement.GroupID(request.Group))
	if err != nil {
		return nil, err
	}
	return replica.listDifferences(request.Start, &request.Buckets), nil
}

func (s *Server) handleFetch(request *wire.FetchRequest) (*wire.FetchReply, error) {
	if err := s.checkRoute(request.Route); err != nil {
		return nil, err
	}
	reply, size := &wire.FetchReply{}, 0
	for _, key := range request.Keys {
		replica, err := s.locateGroup(key)
		var stamp wire.Stamp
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
			reply.Records = append(reply.Records, wire.Record{Entry: wire.Entry{Key: key, Stamp: stamp}, Value: value.Bytes})
		}
		if size += cap(value.GetBytes()); size >= s.options.MaxFetchBytes {
			break
		}
	}
	return reply, nil
}

func (s *Server) handleRepair(request *wire.RepairRequest) (*rpc.Empty, error) {
	if err := s.checkRoute(request.Route); err != nil {
		return nil, err
	}
	records := make([]wire.Record, len(request.Tombstones))
	for index, tombstone := range request.Tombstones {
		records[index].Entry = tombstone
	}
	replica, err := s.validateRecords(records)
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, s.applyWrite(write{group: replica, records: records})
}
