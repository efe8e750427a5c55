package storage

import (
	"tenure/internal/platform/rpc"
	"tenure/internal/storage/storagerpc"
)

// handleHold delays the deletion of the replicas that a download still needs.
func (s *Server) handleHold(request *storagerpc.HoldRequest, respond func(*rpc.Empty, error)) {
	s.mutex.Lock()
	for _, id := range request.Volumes {
		if v := s.findVolume(id); v != nil {
			v.heldUntil = s.runtime.Now() + storagerpc.HoldDuration
		}
	}
	s.mutex.Unlock()
	respond(&rpc.Empty{}, nil)
}
