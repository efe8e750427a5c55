package metadata

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/index"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const sequenceSlotCount = 256

// errNotServing means that the shard is being opened or released, or belongs to another owner.
var errNotServing = errors.New("this server is not serving the shard")

type shardState uint8

const (
	stateOpening shardState = iota
	stateServing
	stateReleasing // Admits no requests.
	stateReleased  // The final checkpoint is committed.
)

// submission is a decision that waits for its turn on a key.
type submission struct {
	decide decision
	// finish runs once. Without an error, the outcome is confirmed under R4 and R5.
	finish func(metadatarpc.Outcome, error)
}

// shard is one shard at one epoch. It orders the decisions on each key.
type shard struct {
	owner *owner
	id    clustermap.ShardID
	epoch clustermap.Version
	// checkpointLock keeps the shard's manifests in log order.
	checkpointLock *sched.Semaphore
	// busy is set while an open or a release is running.
	busy atomic.Bool
	// releaseRequested is set once a release has started.
	releaseRequested atomic.Bool
	// requestCount counts reads and writes, for the controller's placement.
	requestCount atomic.Uint64
	// parked.mutex is acquired before mutex.
	parked parkedCalls
	// merging is set while a merge is running.
	merging atomic.Bool
	// preloaded belongs to the goroutine that loads filters.
	preloaded bool
	// usage is replaced only before state leaves stateOpening.
	usage *usageTracker

	mutex sync.Mutex
	state shardState
	// index is set before state leaves stateOpening.
	index *index.Index
	// manifest is from the last committed checkpoint.
	manifest string
	// lastSequence is the batch of the latest decision. sequenceSlots has the same
	// by key hash, so that a read does not wait for writes to other keys.
	lastSequence  uint64
	sequenceSlots [sequenceSlotCount]uint64
	applier       recordApplier
	// keyQueues has an element for each key hash whose first submission is reading from the backend.
	keyQueues   map[uint64][]submission
	transaction transaction
	writers     writerTable
}

func newShard(owner *owner, id clustermap.ShardID, epoch clustermap.Version) *shard {
	created := &shard{
		owner: owner, id: id, epoch: epoch,
		checkpointLock: sched.NewSemaphore(owner.Endpoint.Runtime, 1), keyQueues: map[uint64][]submission{},
	}
	created.transaction.shard = created
	created.writers = writerTable{numbers: map[string]object.WriterNumber{}, ids: map[object.WriterNumber]string{}}
	return created
}

func (s *shard) getState() shardState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// getServingMap returns nil unless the shard is serving. Every decision that used an older
// map has been applied, so a read that starts now is ordered after the map's cutoffs (R20).
func (s *shard) getServingMap() *clustermap.Map {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state != stateServing {
		return nil
	}
	return s.owner.Watcher.GetMap()
}

func (s *shard) setState(state shardState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state = state
}

// getSequenceSlot uses the hash's high bits, since its low bits select the shard.
func (s *shard) getSequenceSlot(keyHash uint64) *uint64 {
	return &s.sequenceSlots[(keyHash>>32)%sequenceSlotCount]
}

// submit decides request in its key's order. It never blocks: a decision that
// needs a backend read continues in a goroutine, and delays only its own key.
func (s *shard) submit(keyHash uint64, request submission) {
	s.mutex.Lock()
	if queue, busy := s.keyQueues[keyHash]; busy {
		s.keyQueues[keyHash] = append(queue, request)
		s.owner.blockedCount.Add(1)
		s.mutex.Unlock()
		return
	}
	continuation, err := s.tryDecision(keyHash, request, nil)
	if errors.Is(err, errNeedsRead) {
		s.keyQueues[keyHash] = []submission{request}
		s.owner.blockedCount.Add(1)
		continuation = func() { s.owner.Endpoint.Runtime.GoOnLoop(func() { s.drainKeyQueue(keyHash) }) }
	}
	s.mutex.Unlock()
	if continuation != nil {
		continuation()
	}
}

// tryDecision runs under the mutex. Unless it returns errNeedsRead, request is
// finished by the log or by the continuation, which must run without the mutex.
func (s *shard) tryDecision(keyHash uint64, request submission, values *prefetched) (continuation func(), err error) {
	var outcome metadatarpc.Outcome
	err = errNotServing
	if s.state == stateServing {
		// The map is read under the mutex, so that a snapshot orders decisions against map versions (R19).
		s.transaction.reset(s.owner.Watcher.GetMap(), values)
		if outcome, err = request.decide(&s.transaction); err == nil {
			err = s.transaction.stageDisplaced()
		}
	}
	if errors.Is(err, errNeedsRead) {
		return nil, err
	}
	waiter := bindOutcome(request.finish, outcome)
	if err == nil && len(s.transaction.record) == 0 {
		sequence := *s.getSequenceSlot(keyHash)
		return func() { s.owner.log.Confirm(sequence, waiter) }, nil
	}
	if err == nil {
		err = s.appendRecord(keyHash, s.transaction.record, waiter)
	}
	if failure := err; failure != nil {
		return func() { waiter(failure) }, nil
	}
	return nil, nil
}

func bindOutcome(finish func(metadatarpc.Outcome, error), outcome metadatarpc.Outcome) commitlog.Waiter {
	return func(err error) { finish(outcome, err) }
}

func (s *shard) appendRecord(keyHash uint64, record []byte, waiter commitlog.Waiter) error {
	sequence, err := s.owner.log.Append(s.id, record, waiter)
	if err != nil {
		return err
	}
	if err := s.applier.applyRecord(s.index, s.transaction.clusterMap, record, 1); err != nil {
		panic(fmt.Sprintf("apply a record that shard %d staged: %v", s.id, err))
	}
	s.lastSequence, *s.getSequenceSlot(keyHash) = sequence, sequence
	return nil
}

// drainKeyQueue decides a key's submissions in order, reading what each needs.
func (s *shard) drainKeyQueue(keyHash uint64) {
	values := s.newPrefetched()
	for {
		s.mutex.Lock()
		request := s.keyQueues[keyHash][0]
		continuation, err := s.tryDecision(keyHash, request, values)
		missingKey, missingParts, missingTask := s.transaction.missingKey, s.transaction.missingParts, s.transaction.missingTask
		s.mutex.Unlock()
		if err != nil {
			if err = s.prefetch(values, missingKey, missingParts, missingTask); err == nil {
				continue
			}
			request.finish(metadatarpc.Outcome{}, err)
		}
		if continuation != nil {
			continuation()
		}
		if !s.advanceKeyQueue(keyHash) {
			return
		}
		values = s.newPrefetched()
	}
}

func (s *shard) newPrefetched() *prefetched {
	return &prefetched{values: map[string][]byte{}, mapVersion: s.owner.Watcher.GetMap().Version}
}

// advanceKeyQueue removes the first submission, and reports whether another waits.
func (s *shard) advanceKeyQueue(keyHash uint64) bool {
	s.owner.blockedCount.Add(-1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue := s.keyQueues[keyHash]; len(queue) > 1 {
		s.keyQueues[keyHash] = queue[1:]
		return true
	}
	delete(s.keyQueues, keyHash)
	return false
}

func (s *shard) prefetch(values *prefetched, indexKey []byte, uploadID string, task func() error) error {
	if task != nil {
		// The caller runs on the event loop, which task's computation would stall for every other key.
		return sched.RunInGoroutine(s.owner.Endpoint.Runtime, task)
	}
	if indexKey != nil {
		value, found, err := s.index.Get(indexKey)
		if !found {
			value = nil
		}
		values.values[string(indexKey)] = value
		return err
	}
	view, err := s.takeView()
	if err != nil {
		return err
	}
	defer view.snapshot.Close()
	values.parts, _, err = readParts(view.snapshot, uploadID, 0, -1)
	values.partsLoaded = true
	for position := 0; err == nil && position < len(values.parts); position++ {
		part := &values.parts[position]
		values.values[string(getEntryKey(part))], err = part.MarshalMsg(nil)
	}
	return err
}

// confirmRead passes nil to waiter once a value of the key that was just read may be sent (R5).
// The state is checked after the read, since a released shard has no fence to reveal a new owner.
func (s *shard) confirmRead(keyHash uint64, waiter commitlog.Waiter) {
	s.mutex.Lock()
	state, sequence := s.state, *s.getSequenceSlot(keyHash)
	s.mutex.Unlock()
	if state != stateServing {
		waiter(errNotServing)
		return
	}
	s.owner.log.Confirm(sequence, waiter)
}

// shardView is a point-in-time state. It may be reported once sequence is confirmed.
type shardView struct {
	// snapshot hides the entries that clusterMap covers.
	snapshot *index.Snapshot
	sequence uint64
	// clusterMap is no newer than the map of any decision that snapshot lacks.
	clusterMap *clustermap.Map
	status     ShardStatus
}

func (s *shard) takeView() (shardView, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.takeViewLocked()
}

func (s *shard) takeViewLocked() (shardView, error) {
	if s.state != stateServing {
		return shardView{}, errNotServing
	}
	view := shardView{s.index.NewSnapshot(), s.lastSequence, s.owner.Watcher.GetMap(), ShardStatus{s.id, s.epoch}}
	view.snapshot.SetCutoffs(s.owner.retention.getCutoffs(view.clusterMap))
	return view, nil
}
