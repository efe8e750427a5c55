package replication

import (
	"slices"
	"sync"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

// waiver holds the witnesses without which an operator has declared this process's disk current (R32).
// It is never stored, since the next process may run on a snapshot.
type waiver struct {
	mutex sync.Mutex
	// names is sorted, and is replaced instead of modified.
	names []string
	// receivedAt holds, for each of names, the time of the last WaiveRequest with it.
	receivedAt map[string]time.Duration
}

func (w *waiver) listNames() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.names
}

// describeWaiver sets the fields of reply that describe the waiver.
func (s *Server) describeWaiver(reply *backendrpc.LineageReply) {
	s.waiver.mutex.Lock()
	defer s.waiver.mutex.Unlock()
	if reply.WaivedWitnesses = s.waiver.names; s.endpoint.GetClusterVersion().IsActive(13) {
		for _, name := range s.waiver.names {
			reply.WaiverAges = append(reply.WaiverAges, s.endpoint.Runtime.Now()-s.waiver.receivedAt[name])
		}
	}
}

func (s *Server) handleWaiveWitnesses(request *backendrpc.WaiveRequest) (*rpc.Empty, error) {
	s.logger.Warn("an operator has waived witnesses until this process ends", "witnesses", request.Names)
	s.waiver.mutex.Lock()
	defer s.waiver.mutex.Unlock()
	s.waiver.names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.waiver.names, request.Names))))
	if s.waiver.receivedAt == nil {
		s.waiver.receivedAt = map[string]time.Duration{}
	}
	for _, name := range request.Names {
		s.waiver.receivedAt[name] = s.endpoint.Runtime.Now()
	}
	return &rpc.Empty{}, nil
}
