package replication

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"tenure/internal/backend"
	"tenure/internal/backend/backendrpc"
	"tenure/internal/backend/localstore"
	"tenure/internal/platform/buffer"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// maxCommitBytes is the size at which a commit takes no more writes. The event loop copies them, and the other classes share the device.
	maxCommitBytes = 1 << 20
	// maxQueuedBytes bounds the memory of the writes of one class that wait for a commit.
	maxQueuedBytes = 4 * backend.MaxValueBytes
	// recordOverheadBytes approximates the memory of a queued record without its key and value.
	recordOverheadBytes = 128
)

// write is a request to merge records into a group.
type write struct {
	group   *group
	records []backendrpc.Record
	// isPurge removes the records instead.
	isPurge bool
	// deadline is set for a client's put.
	deadline rpc.Deadline
	// done runs once, in the writer's task or inside submitWrite, and must not block.
	done func(conflictVersion uint64, err error)

	size            int
	conflictVersion uint64
	err             error
}

// change is a key's state once the commit in preparation succeeds.
type change struct {
	group *group
	key   string
	state keyState
	value []byte
}

// writer commits the writes of one class, in a task of the event loop. All that arrive during one commit share the next.
type writer struct {
	server *Server
	class  backend.Class
	// commitTask is runCommit, bound once to avoid an allocation.
	commitTask func()

	mutex       sync.Mutex
	queue       []write
	queuedBytes int
	// isRunning is set from the start of a task until one finds the queue empty.
	isRunning bool

	// The commit in preparation. The memory is reused.
	writes        []write
	changes       []change
	changeIndexes map[string]int
	mutations     []localstore.Mutation
	storedKeys    []byte
}

func newWriter(server *Server, class backend.Class) *writer {
	w := &writer{server: server, class: class, changeIndexes: map[string]int{}}
	w.commitTask = w.runCommit
	return w
}

// submitWrite never blocks.
func (s *Server) submitWrite(request write) {
	if err := s.writers[request.group.id.GetClass()].enqueueWrite(request); err != nil {
		s.counters.refusedWriteCount.Add(1)
		request.done(0, err)
	}
}

// applyWrite submits request and waits for its commit.
func (s *Server) applyWrite(request write) (err error) {
	done := s.endpoint.Runtime.NewSignal()
	request.done = func(_ uint64, writeErr error) {
		err = writeErr
		done.Notify()
	}
	s.submitWrite(request)
	done.Wait(sched.Forever)
	return err
}

func (w *writer) enqueueWrite(request write) error {
	hasValue := false
	for _, record := range request.records {
		request.size += recordOverheadBytes + len(record.Entry.Key) + len(record.Value)
		hasValue = hasValue || record.Entry.Stamp.HasValue()
	}
	if hasValue {
		if err := w.server.store.CheckSpace(w.class); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) > 0 && w.queuedBytes+request.size > maxQueuedBytes {
		return fmt.Errorf("%w: %d bytes of class %d wait for a commit", rpc.ErrOverloaded, w.queuedBytes, w.class)
	}
	w.queue = append(w.queue, request)
	w.queuedBytes += request.size
	if !w.isRunning {
		w.isRunning = true
		w.server.endpoint.Runtime.GoOnLoop(w.commitTask)
	}
	return nil
}

// takeWrites moves the oldest writes from the queue to w.writes.
func (w *writer) takeWrites() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count, size := 0, 0
	for ; count < len(w.queue) && size < maxCommitBytes; count++ {
		size += w.queue[count].size
	}
	w.writes = append(w.writes[:0], w.queue[:count]...)
	w.queue, w.queuedBytes = slices.Delete(w.queue, 0, count), w.queuedBytes-size
}

// runCommit makes one commit. It starts the next as a new task, which first lets the loop read its sockets.
func (w *writer) runCommit() {
	w.takeWrites()
	var err error = backendrpc.ErrStopped
	if w.server.ctx.Err() == nil {
		err = w.commitWrites(w.writes)
	}
	for _, request := range w.writes {
		request.done(request.conflictVersion, cmp.Or(err, request.err))
	}
	clear(w.writes)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isRunning = len(w.queue) > 0; w.isRunning {
		w.server.endpoint.Runtime.GoOnLoop(w.commitTask)
	}
}

// commitWrites publishes the new states only after the sync, so whatever a group shows is durable.
func (w *writer) commitWrites(writes []write) error {
	defer w.resetCommit()
	now := w.server.endpoint.Runtime.Now()
	for index := range writes {
		request := &writes[index]
		if request.deadline.HasExpired(now) {
			request.err = rpc.ErrTimeout
			continue
		}
		for _, record := range request.records {
			if request.err = w.prepareRecord(request, record, now); request.err != nil {
				break
			}
		}
	}
	if len(w.mutations) == 0 {
		return nil
	}
	w.server.counters.commitCount.Add(1)
	if err := w.server.store.Commit(w.class, w.mutations); err != nil {
		return fmt.Errorf("commit class %d: %w", w.class, err)
	}
	for _, committed := range w.changes {
		committed.group.setState(committed.key, committed.state)
	}
	return nil
}

func (w *writer) resetCommit() {
	for _, committed := range w.changes {
		delete(w.changeIndexes, committed.key)
	}
	clear(w.changes)
	clear(w.mutations)
	w.changes, w.mutations, w.storedKeys = w.changes[:0], w.mutations[:0], w.storedKeys[:0]
}

// prepareRecord adds record to the commit, unless the key already has the same or a greater state.
func (w *writer) prepareRecord(request *write, record backendrpc.Record, now time.Duration) error {
	key, stamp := record.Entry.Key, record.Entry.Stamp
	changeIndex, isChanged := w.changeIndexes[key]
	var current change
	if isChanged {
		current = w.changes[changeIndex]
	} else {
		current = change{group: request.group, key: key, state: request.group.getState(key)}
	}
	held := current.state.stamp
	if request.isPurge {
		if held == stamp {
			w.addChange(current, keyState{}, nil)
		}
		return nil
	}
	if held == stamp && !current.state.isCorrupt {
		return nil
	}
	if held != stamp && held.Version >= stamp.Version {
		request.conflictVersion = max(request.conflictVersion, held.Version)
		if !isChanged && backendrpc.ComparePrecedence(held, stamp) == 0 {
			value, err := w.readHeldValue(request.group, backendrpc.Entry{Key: key, Stamp: held})
			if err != nil {
				return err
			}
			defer value.Release()
			current.value = value.GetBytes()
		}
		if backendrpc.CompareRecords(stamp, record.Value, held, current.value) <= 0 {
			return nil
		}
	}
	next := keyState{stamp: stamp, valueTime: now}
	if stamp.Deleted {
		next.valueTime, next.deleteTime = current.state.valueTime, now
	}
	w.addChange(current, next, record.Value)
	return nil
}

// readHeldValue waits for the disk without blocking the event loop.
func (w *writer) readHeldValue(replica *group, entry backendrpc.Entry) (value *buffer.Buffer, err error) {
	err = sched.RunInGoroutine(w.server.endpoint.Runtime, func() (err error) {
		value, err = readValue(replica, entry, w.server.store.Read)
		return err
	})
	return value, err
}

func (w *writer) addChange(current change, next keyState, value []byte) {
	if current.state.stamp != (backendrpc.Stamp{}) {
		w.mutations = append(w.mutations, localstore.Mutation{Key: w.encodeStoredKey(current.key, current.state.stamp), Remove: true})
	}
	if next.stamp != (backendrpc.Stamp{}) {
		w.mutations = append(w.mutations, localstore.Mutation{Key: w.encodeStoredKey(current.key, next.stamp), Value: value})
	}
	current.state, current.value = next, value
	w.changeIndexes[current.key] = len(w.changes)
	w.changes = append(w.changes, current)
}

func (w *writer) encodeStoredKey(key string, stamp backendrpc.Stamp) []byte {
	start := len(w.storedKeys)
	w.storedKeys = appendStoredKey(w.storedKeys, backendrpc.Entry{Key: key, Stamp: stamp})
	return w.storedKeys[start:]
}
