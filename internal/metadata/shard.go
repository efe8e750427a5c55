package metadata

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/metadata/index"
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
type submission interface {
	// decide computes and keeps the outcome, and stages its changes in the transaction.
	// It runs under the shard's mutex, must not block, and may run several times.
	decide(*transaction) error
	// finish runs once. Without an error, the outcome is confirmed under R4 and R5.
	finish(error)
	// getWaiter returns finish, for the log.
	getWaiter() commitlog.Waiter
	// reserveMemory reports whether the submission may wait in its key's queue.
	reserveMemory() bool
}

// shard is one shard at one epoch. It orders the decisions on each key.
type shard struct {
	owner *owner
	id    clustermap.ShardID
	epoch clustermap.Version
	// assignedAt is when this owner read the map that assigned the shard.
	assignedAt time.Duration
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
	// flushedBytes is the size of the log before the first decision that the committed checkpoint may lack, or math.MaxUint64.
	flushedBytes atomic.Uint64
	// needsSealedLogs is set while the committed checkpoint inherits decisions from sealed logs (R10).
	needsSealedLogs atomic.Bool
	// flushedAt is when the last periodic flush started, or the shard was assigned. It belongs to the flushSchedule.
	flushedAt time.Duration
	// merging is set while a merge is running.
	merging atomic.Bool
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
	pipelines   pipelineTable
}

func newShard(owner *owner, id clustermap.ShardID, epoch clustermap.Version) *shard {
	now := owner.Endpoint.Runtime.Now()
	created := &shard{
		owner: owner, id: id, epoch: epoch, assignedAt: now, flushedAt: now,
		checkpointLock: sched.NewSemaphore(owner.Endpoint.Runtime, 1), keyQueues: map[uint64][]submission{},
	}
	created.transaction.shard = created
	created.flushedBytes.Store(math.MaxUint64)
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
