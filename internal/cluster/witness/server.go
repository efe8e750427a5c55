package witness

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	recordFormatVersion = 1
	// minSaveInterval limits the writes that only raise commit counts.
	minSaveInterval = 2 * writeExchangeInterval
)

// Store keeps an encoded Record on the disk of a storage server.
type Store interface {
	// LoadWitnessRecord returns nil if none was saved.
	LoadWitnessRecord() ([]byte, error)
	// SaveWitnessRecord replaces the record atomically and durably.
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

type server struct {
	ServerDependencies
	saved atomic.Pointer[Record]
	// lock guards the remaining fields, and is held during a write.
	lock *sched.Semaphore
	// observations starts empty, since the saved ones may be of a history that was given up while this server was down.
	observations []backendrpc.Observation
	saveTime     time.Duration
	// isSaveScheduled means that observations has commit counts which saveLater will store.
	isSaveScheduled bool
}

// Serve makes a storage server a witness. It disregards a record that it cannot read, since the next exchange replaces that.
func Serve(dependencies ServerDependencies) {
	s := &server{ServerDependencies: dependencies, lock: sched.NewSemaphore(dependencies.Endpoint.Runtime, 1), saveTime: -sched.Forever / 2}
	saved, err := loadRecord(s.Store)
	if err != nil {
		s.Logger.Warn("cannot read the observations of the backend", "error", err)
		saved = &Record{}
	}
	s.saved.Store(saved)
	getRecord.Handle(s.Endpoint, func(*rpc.Empty) (*Record, error) {
		record := *s.saved.Load()
		record.DiskPosition = s.GetDiskPosition()
		return &record, nil
	})
	exchange.Handle(s.Endpoint, s.handleExchange)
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
func (s *server) handleExchange(request *ExchangeRequest) (*ExchangeReply, error) {
	if !s.lock.Acquire(1, callTimeout) {
		return nil, fmt.Errorf("%w: a write of the observations has taken more than %s", rpc.ErrOverloaded, callTimeout)
	}
	defer s.lock.Release(1)
	current := s.Watcher.GetMap()
	isRegistered := current != nil && slices.ContainsFunc(current.StorageServers, func(listed clustermap.StorageServer) bool { return listed.BootID == s.BootID })
	if !isRegistered || current.FindMember(request.Incarnation) == nil {
		return &ExchangeReply{BootID: s.BootID, Observations: s.observations}, nil
	}
	s.observations = mergeObservations(s.observations, request.Observations)
	hasSameBoots := slices.EqualFunc(s.observations, s.saved.Load().Observations, func(left, right backendrpc.Observation) bool { return left.BootIDs == right.BootIDs })
	if delay := s.saveTime + minSaveInterval - s.Endpoint.Runtime.Now(); !hasSameBoots || delay <= 0 {
		if err := s.saveObservations(current); err != nil {
			return nil, err
		}
	} else if !s.isSaveScheduled {
		s.isSaveScheduled = true
		s.Endpoint.Runtime.Go(func() { s.saveLater(current, delay) })
	}
	return &ExchangeReply{BootID: s.BootID, Observations: s.observations, IsRecorded: true}, nil
}

// saveObservations needs s.lock.
func (s *server) saveObservations(current *clustermap.Map) error {
	record := &Record{CreationID: current.CreationID, Position: current.GetPosition(), Observations: s.observations}
	encoded, _ := record.MarshalMsg(nil) // Generated encoders fail only on interface fields.
	s.saveTime, s.isSaveScheduled = s.Endpoint.Runtime.Now(), false
	if err := s.Store.SaveWitnessRecord(envelope.Wrap(recordFormatVersion, encoded)); err != nil {
		return fmt.Errorf("save the observations: %w", err)
	}
	s.saved.Store(record)
	return nil
}

func (s *server) saveLater(current *clustermap.Map, delay time.Duration) {
	s.Endpoint.Runtime.Sleep(delay)
	s.lock.Acquire(1, sched.Forever)
	defer s.lock.Release(1)
	if s.isSaveScheduled {
		_ = s.saveObservations(current) // A later exchange repeats it, and reports the error.
	}
}

// mergeObservations modifies neither argument.
func mergeObservations(known, received []backendrpc.Observation) []backendrpc.Observation {
	merged := slices.Clone(known)
	for _, observation := range received {
		index := slices.IndexFunc(merged, func(other backendrpc.Observation) bool {
			return other.Set == observation.Set && other.OmittedPosition == observation.OmittedPosition
		})
		if index >= 0 {
			merged[index].Merge(&observation)
		} else if observation.IsValid() {
			merged = append(merged, observation)
		}
	}
	return merged
}
