package replication

import (
	"sync"
	"time"

	"tenure/internal/backend/backendrpc"
	"tenure/internal/platform/rpc"
)

const (
	// maxTurnReadBytes is the size at which a task stops copying cached values, and lets the loop read its sockets.
	maxTurnReadBytes = 256 << 10
	// turnDelay only has to set a timer, which fires in a later turn.
	turnDelay = 5 * time.Microsecond
	// maxDiskReadCount limits the reads of one class that wait for the disk, and so their threads and their memory.
	maxDiskReadCount = 32
)

// pendingGet is an admitted get.
type pendingGet struct {
	request  *backendrpc.GetRequest
	admitted admission
	respond  func(*backendrpc.GetReply, error)
}

// readQueue answers the gets of one class that need a value, in order of arrival. However many wait, they delay the puts
// and fence gets of a turn only by maxTurnReadBytes. A waiting get holds no value, and is dropped at its deadline.
type readQueue struct {
	server *Server
	// cacheTask is readCachedValues, bound once to avoid an allocation.
	cacheTask func()

	mutex sync.Mutex
	// arrived waits for cacheTask, and uncached for the disk.
	arrived, uncached []pendingGet
	isTaskRunning     bool
	diskReadCount     int
}

func newReadQueue(server *Server) *readQueue {
	q := &readQueue{server: server}
	q.cacheTask = q.readCachedValues
	return q
}

func (q *readQueue) enqueueGet(get pendingGet) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.arrived = append(q.arrived, get); !q.isTaskRunning {
		q.isTaskRunning = true
		q.server.endpoint.Runtime.GoOnLoop(q.cacheTask)
	}
}

// dropExpiredGets removes the oldest gets whose callers no longer wait. The caller holds mutex.
func (q *readQueue) dropExpiredGets(gets *[]pendingGet) {
	for now := q.server.endpoint.Runtime.Now(); len(*gets) > 0 && (*gets)[0].request.HasExpired(now); {
		takeFirstGet(gets).respond(nil, rpc.ErrTimeout)
	}
}

func takeFirstGet(gets *[]pendingGet) (first pendingGet) {
	first, (*gets)[0] = (*gets)[0], pendingGet{}
	*gets = (*gets)[1:]
	return first
}

// takeGet returns the oldest of gets that has not expired. If there is none, it calls onEmpty with mutex held.
func (q *readQueue) takeGet(gets *[]pendingGet, onEmpty func()) (get pendingGet, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.dropExpiredGets(gets); len(*gets) == 0 {
		onEmpty()
		return get, false
	}
	return takeFirstGet(gets), true
}

func (q *readQueue) readCachedValues() {
	for byteCount := 0; ; byteCount += recordOverheadBytes {
		if byteCount >= maxTurnReadBytes {
			byteCount = 0
			q.server.endpoint.Runtime.Sleep(turnDelay)
		}
		get, found := q.takeGet(&q.arrived, func() { q.isTaskRunning = false })
		if !found {
			return
		}
		entry := backendrpc.Entry{Key: get.request.Key, Stamp: get.admitted.group.getState(get.request.Key).stamp}
		if value := q.server.readCachedValue(get.admitted.group, entry, get.getRange()); value != nil {
			byteCount += len(value.Bytes)
			q.server.answerGet(get, entry.Stamp, value)
		} else {
			q.startDiskRead(get)
		}
	}
}

func (q *readQueue) startDiskRead(get pendingGet) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.dropExpiredGets(&q.uncached) // The goroutines may all be waiting for a stalled disk.
	if q.uncached = append(q.uncached, get); q.diskReadCount < maxDiskReadCount {
		q.diskReadCount++
		q.server.endpoint.Runtime.Go(q.readUncachedValues)
	}
}

func (q *readQueue) readUncachedValues() {
	for s := q.server; ; {
		get, found := q.takeGet(&q.uncached, func() { q.diskReadCount-- })
		if !found {
			return
		}
		if stamp, value, err := s.readRecord(get.admitted.group, get.request.Key, s.store.Read); err != nil {
			get.respond(nil, err)
		} else {
			s.answerGet(get, stamp, extractRange(value, get.getRange()))
		}
	}
}
