package witness

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const recordFormatVersion = 1

// Store keeps an encoded Record on the disk of a storage server.
type Store interface {
	// LoadWitnessRecord returns nil if none was saved.
	LoadWitnessRecord() ([]byte, error)
	// SaveWitnessRecord replaces the record atomically and durably. Its calls follow LoadWitnessRecord, and do not overlap.
	SaveWitnessRecord(encoded []byte) error
}

// ServerDependencies is what a witness runs on.
type ServerDependencies struct {
	Endpoint rpc.Endpoint
	Watcher  clustermap.Watcher
	Store    Store
	// BootID is that of the storage server.
	BootID clustermap.BootID
	Logger *slog.Logger
	// GetDiskPosition returns the position in the identity of the disk.
	GetDiskPosition func() clustermap.Position
}

// Server is the witness of one storage server.
type Server struct {
	ServerDependencies
	// loaded is the value of saved until the first write.
	loaded *Record
	saved  atomic.Pointer[Record]
	// loss is the Loss of the next write. It changes under mutex.
	loss atomic.Pointer[LossState]
	// lock is held during a write, and guards savedCount, the receivedCount that saved includes.
	lock       *sched.Semaphore
	savedCount uint64

	mutex sync.Mutex
	// observations starts empty, since the saved ones may be of a history that was given up while this server was down.
	observations  []backendrpc.Observation
	receivedCount uint64
}

// Serve makes a storage server a witness. If it cannot read its record, it confirms no boot until an exchange has replaced that.
func Serve(dependencies ServerDependencies) *Server {
	s := &Server{ServerDependencies: dependencies, lock: sched.NewSemaphore(dependencies.Endpoint.Runtime, 1)}
	saved, loadErr := loadRecord(s.Store)
	if loadErr != nil {
		s.Logger.Warn("cannot read the observations of the backend", "error", loadErr)
		saved = &Record{}
	}
	s.loaded = saved
	s.saved.Store(saved)
	s.loss.Store(newLossState(saved))
	getRecord.Handle(s.Endpoint, func(*rpc.Empty) (*Record, error) {
		if loadErr != nil && s.saved.Load() == s.loaded {
			return nil, fmt.Errorf("read the observations of the backend: %w", loadErr)
		}
		record := *s.saved.Load()
		record.DiskPosition, record.Loss = s.GetDiskPosition(), LossState{}
		return &record, nil
	})
	exchange.Handle(s.Endpoint, s.handleExchange)
	acknowledgeLoss.Handle(s.Endpoint, s.handleAcknowledgement)
	return s
}

// IsRegistered reports whether current, which may be nil, lists the process.
func (s *Server) IsRegistered(current *clustermap.Map) bool {
	return current != nil && slices.ContainsFunc(current.StorageServers, func(listed clustermap.StorageServer) bool { return listed.BootID == s.BootID })
}

func loadRecord(store Store) (*Record, error) {
	record := &Record{}
	encoded, err := store.LoadWitnessRecord()
	if err != nil || encoded == nil {
		return record, err
	}
	if encoded, err = envelope.Unwrap(recordFormatVersion, encoded); err == nil {
		_, err = record.UnmarshalMsg(encoded)
	}
	return record, err
}

// handleExchange records only between a registered server and a member of its map. So a disk that waits for
// an operator stays unchanged, and a process of another history leaves nothing that would veto this one.
func (s *Server) handleExchange(request *ExchangeRequest) (*ExchangeReply, error) {
	current := s.Watcher.GetMap()
	if current != nil && current.Version < request.MapVersion && current.FindMember(request.Incarnation) == nil { // It has just joined.
		current = s.Watcher.WaitForVersion(request.MapVersion, commitTimeout/2)
	}
	reply := &ExchangeReply{BootID: s.BootID, IsRecorded: s.IsRegistered(current) && current.FindMember(request.Incarnation) != nil}
	if reply.IsRecorded {
		received := request.Observations
		// The first request after a restart must not replace the saved record. A restore starts a new term, so one of the current term is not abandoned.
		if saved := s.saved.Load(); saved == s.loaded && saved.Position.TermID != 0 && saved.Position.TermID == current.GetPosition().TermID {
			received = slices.Concat(saved.Observations, received)
		}
		_, receivedCount := s.addObservations(received)
		if err := s.saveObservations(current, receivedCount); err != nil {
			return nil, err
		}
	}
	if !request.IsForCommit {
		reply.Observations, _ = s.addObservations(nil)
	}
	return reply, nil
}

// addObservations returns all that the server has received, and the number of calls that have added some.
func (s *Server) addObservations(received []backendrpc.Observation) (observations []backendrpc.Observation, receivedCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(received) > 0 {
		merged := mergeObservations(s.observations, received)
		s.retainSupersededLocked(merged)
		s.observations, s.receivedCount = merged, s.receivedCount+1
	}
	return s.observations, s.receivedCount
}

// saveObservations returns once the disk has the first requiredCount calls of addObservations. Concurrent callers share a write.
func (s *Server) saveObservations(current *clustermap.Map, requiredCount uint64) error {
	if !s.lock.Acquire(1, requiredRoundTimeout) {
		return fmt.Errorf("%w: a write of the observations has taken more than %s", rpc.ErrOverloaded, requiredRoundTimeout)
	}
	defer s.lock.Release(1)
	if s.savedCount >= requiredCount {
		return nil
	}
	return s.saveReceivedLocked(current, false)
}

// saveReceivedLocked replaces the saved observations by those that this process has received. It requires s.lock.
func (s *Server) saveReceivedLocked(current *clustermap.Map, isLossAcknowledged bool) error {
	observations, receivedCount := s.addObservations(nil)
	loss := *s.loss.Load() // It has all that observations has superseded.
	if isLossAcknowledged {
		loss = LossState{}
	}
	err := s.saveRecordLocked(&Record{CreationID: current.CreationID, Position: current.GetPosition(), Observations: observations, Loss: loss})
	if err == nil {
		s.savedCount = receivedCount
	}
	return err
}

// saveRecordLocked requires s.lock.
func (s *Server) saveRecordLocked(record *Record) error {
	encoded, _ := record.MarshalMsg(nil) // Generated encoders fail only on interface fields.
	if err := s.Store.SaveWitnessRecord(envelope.Wrap(recordFormatVersion, encoded)); err != nil {
		return fmt.Errorf("save the observations: %w", err)
	}
	s.saved.Store(record)
	return nil
}

// mergeObservations modifies neither argument.
func mergeObservations(known, received []backendrpc.Observation) []backendrpc.Observation {
	merged := slices.Clone(known)
	for _, observation := range received {
		if observation.IsValid() {
			merged = backendrpc.AddObservation(merged, observation)
		}
	}
	return merged
}
