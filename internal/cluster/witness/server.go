package witness

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/envelope"
	"tenure/internal/platform/rpc"
)

const recordFormatVersion = 1

// Store keeps an encoded Record on the disk of a storage server.
type Store interface {
	// LoadWitnessRecord returns nil if none was saved.
	LoadWitnessRecord() ([]byte, error)
	// SaveWitnessRecord replaces the record atomically and durably. Its calls follow LoadWitnessRecord, and do not overlap.
	// It runs in a task of the event loop.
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
	// loaded is the value of saved until the first write.
	loaded *Record
	saved  atomic.Pointer[Record]

	mutex sync.Mutex
	// observations starts empty, since the saved ones may be of a history that was given up while this server was down.
	observations []backendrpc.Observation
	// current is the latest map of an exchange, and isRegistered whether it lists BootID.
	current      *clustermap.Map
	isRegistered bool
	// writing is the record of the write in progress, or nil. writingWaiters wait for that write, and nextWaiters for the next.
	writing                     *Record
	writeStartTime              time.Duration
	writingWaiters, nextWaiters []saveWaiter
	isSaving                    bool
}

// saveWaiter is an exchange that has no reply yet.
type saveWaiter struct {
	isForCommit bool
	respond     func(*ExchangeReply, error)
}

// Serve makes a storage server a witness. It disregards a record that it cannot read, since the next exchange replaces that.
// It returns the record of the disk, which must not be modified.
func Serve(dependencies ServerDependencies) *Record {
	s := &server{ServerDependencies: dependencies}
	saved, err := loadRecord(s.Store)
	if err != nil {
		s.Logger.Warn("cannot read the observations of the backend", "error", err)
		saved = &Record{}
	}
	s.loaded = saved
	s.saved.Store(saved)
	getRecord.Handle(s.Endpoint, func(*rpc.Empty) (*Record, error) {
		record := *s.saved.Load()
		record.DiskPosition = s.GetDiskPosition()
		return &record, nil
	})
	exchange.HandleInline(s.Endpoint, s.handleExchange)
	return saved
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

// handleExchange runs on the event loop.
func (s *server) handleExchange(request *ExchangeRequest, respond func(*ExchangeReply, error)) {
	current := s.Watcher.GetMap()
	if current != nil && current.Version < request.MapVersion && current.FindMember(request.Incarnation) == nil { // It has just joined.
		s.Endpoint.Runtime.Go(func() {
			s.recordExchange(s.Watcher.WaitForVersion(request.MapVersion, commitTimeout/2), request, respond)
		})
		return
	}
	s.recordExchange(current, request, respond)
}

// recordExchange records only between a registered server and a member of its map. So a disk that waits for
// an operator stays unchanged, and a process of another history leaves nothing that would veto this one.
func (s *server) recordExchange(current *clustermap.Map, request *ExchangeRequest, respond func(*ExchangeReply, error)) {
	waiter := saveWaiter{isForCommit: request.IsForCommit, respond: respond}
	s.mutex.Lock()
	if current != nil && current != s.current && (s.current == nil || current.Version >= s.current.Version) {
		s.current = current
		s.isRegistered = slices.ContainsFunc(current.StorageServers, func(listed clustermap.StorageServer) bool { return listed.BootID == s.BootID })
	}
	isRecorded := current != nil && s.isRegistered && current.FindMember(request.Incarnation) != nil
	var isQueued bool
	var err error
	if isRecorded {
		isQueued, err = s.queueSave(request.Observations, waiter)
	}
	s.mutex.Unlock()
	if !isQueued {
		s.sendReply(waiter, isRecorded, err)
	}
}

// queueSave adds waiter to the first write that includes received, unless the disk has those already. It requires s.mutex.
func (s *server) queueSave(received []backendrpc.Observation, waiter saveWaiter) (isQueued bool, err error) {
	saved, position := s.saved.Load(), s.current.GetPosition()
	// The first request after a restart must not replace the saved record. A restore starts a new term, so one of the current term is not abandoned.
	if saved == s.loaded && saved.Position.TermID != 0 && saved.Position.TermID == position.TermID {
		received = slices.Concat(saved.Observations, received)
	}
	// All owners observe the same counters, so the record of one owner's commit often includes another's.
	isIncludedIn := func(record *Record) bool {
		return record != nil && record != s.loaded && record.Position == position && includesObservations(record.Observations, received)
	}
	if len(received) == 0 || isIncludedIn(saved) {
		return false, nil
	}
	s.observations = addValidObservations(s.observations, received)
	switch {
	case s.writing != nil && s.Endpoint.Runtime.Now()-s.writeStartTime > callTimeout:
		return false, fmt.Errorf("%w: a write of the observations has taken more than %s", rpc.ErrOverloaded, callTimeout)
	case isIncludedIn(s.writing):
		s.writingWaiters = append(s.writingWaiters, waiter)
	default:
		s.nextWaiters = append(s.nextWaiters, waiter)
	}
	if !s.isSaving {
		s.isSaving = true
		s.Endpoint.Runtime.GoOnLoop(s.runSaves)
	}
	return true, nil
}

// runSaves is a task of the event loop, so its write is submitted together with the appends of that turn.
func (s *server) runSaves() {
	var finished []saveWaiter
	var encoded []byte
	s.mutex.Lock()
	for len(s.nextWaiters) > 0 {
		record := &Record{
			CreationID: s.current.CreationID, Position: s.current.GetPosition(), LastWitnessGroup: s.current.LastWitnessGroup, Observations: slices.Clone(s.observations),
		}
		s.writing, s.writeStartTime = record, s.Endpoint.Runtime.Now()
		s.writingWaiters, s.nextWaiters = s.nextWaiters, finished[:0]
		s.mutex.Unlock()
		encoded, _ = record.MarshalMsg(encoded[:0]) // Generated encoders fail only on interface fields.
		err := s.Store.SaveWitnessRecord(envelope.Wrap(recordFormatVersion, encoded))
		s.mutex.Lock()
		if err == nil {
			s.saved.Store(record)
		} else {
			err = fmt.Errorf("save the observations: %w", err)
		}
		finished, s.writingWaiters, s.writing = s.writingWaiters, nil, nil
		s.mutex.Unlock()
		for _, waiter := range finished {
			s.sendReply(waiter, true, err)
		}
		clear(finished)
		s.mutex.Lock()
	}
	s.isSaving, s.nextWaiters = false, finished[:0]
	s.mutex.Unlock()
}

func (s *server) sendReply(waiter saveWaiter, isRecorded bool, err error) {
	reply := &ExchangeReply{BootID: s.BootID, IsRecorded: isRecorded}
	if !waiter.isForCommit {
		s.mutex.Lock()
		reply.Observations = slices.Clone(s.observations)
		s.mutex.Unlock()
	}
	waiter.respond(reply, err)
}

// includesObservations reports whether each of received leaves one of known unchanged in a merge.
func includesObservations(known, received []backendrpc.Observation) bool {
	for index := range received {
		if !slices.ContainsFunc(known, func(original backendrpc.Observation) bool {
			merged := original
			return merged.Merge(&received[index]) && merged == original
		}) {
			return false
		}
	}
	return true
}

// addValidObservations reuses the memory of known.
func addValidObservations(known, received []backendrpc.Observation) []backendrpc.Observation {
	for _, observation := range received {
		if observation.IsValid() {
			known = backendrpc.AddObservation(known, observation)
		}
	}
	return known
}
