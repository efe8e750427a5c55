package storage

import (
	"fmt"
	"slices"

	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
	"tenure/internal/storage/record"
	"tenure/internal/storage/storagerpc"
)

// handOverVolume gives both listed replicas every record that only v, a replica
// which the map has moved elsewhere, can read. Only then may v be deleted (R23).
func (s *Server) handOverVolume(v *volume) error {
	s.mutex.Lock()
	entry, peers, held := v.entry, s.listPeers(v), v.stored.Subtract(v.damaged)
	request := &storagerpc.SealRequest{Volume: v.id, MapVersion: s.getMapVersion()}
	s.mutex.Unlock()
	if entry == nil {
		return nil
	}
	for _, peer := range slices.DeleteFunc(peers, func(peer rpc.Peer) bool { return len(held) == 0 || !entry.HasServer(peer.Name) }) {
		reply, err := storagerpc.Seal.Call(s.dependencies.Endpoint, peer, s.options.PeerTimeout, request)
		if err != nil {
			return err
		}
		listed, err := record.NewSet(reply.Ranges)
		if err != nil {
			return err
		}
		for _, chunk := range held.Subtract(listed).Split(chunkRecordCount) {
			if err := s.sendRecords(v, peer, chunk); err != nil {
				return err
			}
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v.handedOverAt = entry.ChangedAt
	return nil
}

func (s *Server) sendRecords(v *volume, peer rpc.Peer, chunk record.Range) error {
	s.transferThrottle.WaitForBytes(chunk.GetCount() * record.Size)
	records, _, err := s.readRecords(v, chunk)
	if err != nil {
		return err
	}
	defer records.Release()
	request := &storagerpc.AppendRequest{Attachment: rpc.Attachment{Data: records}, Address: chunk.GetAddress(v.id)}
	_, err = storagerpc.Restore.Call(s.dependencies.Endpoint, peer, s.options.PeerTimeout, request)
	return err
}

// handleRestore runs as the replica's task, so that no manifest without the records is saved afterwards.
func (s *Server) handleRestore(request *storagerpc.AppendRequest) (*rpc.Empty, error) {
	defer request.Data.Release()
	records := request.Data.GetBytes()
	if len(records)%record.Size != 0 || !isValidRequest(request.Address, int64(len(records)/record.Size)) {
		return nil, fmt.Errorf("%w: restore of %d bytes at %v has a bad address or length", storagerpc.ErrBadRequest, len(records), request.Address)
	}
	var err error
	finished := s.runtime.NewSignal()
	s.mutex.Lock()
	v := s.findVolume(request.Address.Volume)
	isIdle := v != nil && v.listed && v.sealed && v.loadState == loaded && !v.taskRunning
	if isIdle {
		s.startTask(v, task{"restore", repairPool, func(s *Server, v *volume) error {
			defer finished.Notify()
			err = s.restoreRecords(v, request.Address, records)
			return err
		}})
	}
	s.mutex.Unlock()
	if !isIdle {
		return nil, fmt.Errorf("%w: volume=%d", storagerpc.ErrNotReady, request.Address.Volume)
	}
	finished.Wait(sched.Forever)
	return &rpc.Empty{}, err
}

func (s *Server) restoreRecords(v *volume, address record.Address, records []byte) error {
	if _, err := s.storeValidRecords(v, address, records); err != nil {
		return err
	}
	s.mutex.Lock()
	v.manifestSaved = false
	isFinal := v.caughtUp && v.pendingAppendCount == 0
	s.mutex.Unlock()
	if !isFinal {
		return nil
	}
	return s.saveManifest(v)
}
