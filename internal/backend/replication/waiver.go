package replication

import (
	"slices"
	"sync"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

// waiver holds the witnesses without which an operator has declared this process's disk current (R32).
// It is never stored, since the next process may run on a snapshot.
type waiver struct {
	mutex sync.Mutex
	// names is sorted, and is replaced instead of modified.
	names []string
}

func (w *waiver) listNames() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.names
}

func (s *Server) handleWaiveWitnesses(request *backendrpc.WaiveRequest) (*rpc.Empty, error) {
	s.logger.Warn("an operator has waived witnesses until this process ends", "witnesses", request.Names)
	s.waiver.mutex.Lock()
	defer s.waiver.mutex.Unlock()
	s.waiver.names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.waiver.names, request.Names))))
	return &rpc.Empty{}, nil
}
