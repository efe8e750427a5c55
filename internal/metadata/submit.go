package metadata

import (
	"errors"
	"fmt"

	"tenure/internal/platform/sched"
)

// verdict is what remains to be done for a submission after an attempt to decide it, once the shard's mutex is released.
type verdict struct {
	err error
	// needsConfirmation is set if the decision changed nothing, and so waits for sequence under R5.
	needsConfirmation bool
	sequence          uint64
}

// submit decides request in its key's order. It never blocks: a decision that
// needs a backend read continues in a task of its own, and delays only its own key.
func (s *shard) submit(keyHash uint64, request submission) {
	s.mutex.Lock()
	queue, result := s.keyQueues[keyHash], verdict{err: errNeedsRead}
	if len(queue) == 0 {
		result = s.tryDecision(keyHash, request, nil)
	}
	mustWait := errors.Is(result.err, errNeedsRead)
	if mustWait && request.reserveMemory() {
		s.keyQueues[keyHash], result.err = append(queue, request), nil
	} else if mustWait {
		result.err = errOverloaded
	}
	s.mutex.Unlock()
	if mustWait && result.err == nil && len(queue) == 0 {
		s.owner.Endpoint.Runtime.GoOnLoop(func() { s.drainKeyQueue(keyHash) })
	}
	s.executeVerdict(request, result)
}

// tryDecision runs under the mutex. If it appends a record, the log finishes request.
func (s *shard) tryDecision(keyHash uint64, request submission, values *prefetched) verdict {
	if s.state != stateServing {
		return verdict{err: errNotServing}
	}
	t := &s.transaction
	// The map is read under the mutex, so that a snapshot orders decisions against map versions (R19).
	t.reset(s.owner.Watcher.GetMap(), values)
	err := request.decide(t)
	if err == nil {
		err = t.stageDisplaced()
	}
	switch {
	case err != nil:
		return verdict{err: err}
	case len(t.record) == 0:
		s.pipelines.recordDecision(t.decidedPosition)
		return verdict{needsConfirmation: true, sequence: *s.getSequenceSlot(keyHash)}
	}
	sequence, err := s.owner.log.Append(s.id, t.record, request.getWaiter())
	if err != nil {
		return verdict{err: err}
	}
	if err := s.applier.applyRecord(s.index, t.clusterMap, t.record, 1); err != nil {
		panic(fmt.Sprintf("apply a record that shard %d staged: %v", s.id, err))
	}
	s.lastSequence, *s.getSequenceSlot(keyHash) = sequence, sequence
	s.pipelines.recordDecision(t.decidedPosition)
	return verdict{}
}

func (s *shard) executeVerdict(request submission, result verdict) {
	if result.err != nil {
		request.finish(result.err)
	} else if result.needsConfirmation {
		s.owner.log.Confirm(result.sequence, request.getWaiter())
	}
}

// drainKeyQueue decides a key's submissions in order, reading what each needs.
func (s *shard) drainKeyQueue(keyHash uint64) {
	for hasNext := true; hasNext; hasNext = s.advanceKeyQueue(keyHash) {
		values := &prefetched{values: map[string][]byte{}, mapVersion: s.owner.Watcher.GetMap().Version}
		for {
			s.mutex.Lock()
			request := s.keyQueues[keyHash][0]
			result := s.tryDecision(keyHash, request, values)
			missingKey, missingTask := s.transaction.missingKey, s.transaction.missingTask
			s.mutex.Unlock()
			if errors.Is(result.err, errNeedsRead) {
				if result.err = s.prefetch(values, missingKey, missingTask); result.err == nil {
					continue
				}
			}
			s.executeVerdict(request, result)
			break
		}
		if values.hasLargeUploadSlot {
			s.owner.largeUploadSlots.Release(1)
		}
	}
}

// advanceKeyQueue removes the first submission, and reports whether another waits.
func (s *shard) advanceKeyQueue(keyHash uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue := s.keyQueues[keyHash]; len(queue) > 1 {
		queue[0], s.keyQueues[keyHash] = nil, queue[1:]
		return true
	}
	delete(s.keyQueues, keyHash)
	return false
}

func (s *shard) prefetch(values *prefetched, indexKey []byte, task func() error) error {
	if task != nil {
		// The caller runs on an event loop, which task's computation would stall for every other key.
		return sched.RunInGoroutine(s.owner.Endpoint.Runtime, task)
	}
	value, found, err := s.index.Get(indexKey)
	if !found {
		value = nil
	}
	values.values[string(indexKey)] = value
	return err
}
