package commitlog

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// stripeBatchCount is the number of consecutive batches that one successor reads for all.
	stripeBatchCount = 32
	// stripeTimeout is how long a successor waits for another that answers probes, before it reads the stripes of that one itself.
	stripeTimeout       = 3 * time.Second
	healthCheckInterval = 100 * time.Millisecond
	// readSlotCount limits the stripes that a process reads from the backend at a time. A waiting get costs CPU time, so
	// thousands of them starve the renewal of the lease on a saturated server. See journal/takeover.md.
	readSlotCount = 4
	// cacheRetention is how long the batches of a log are kept, also for a takeover that does not happen.
	cacheRetention = 10 * time.Second
	// maxCachedLogCount bounds the memory of a SharedReader.
	maxCachedLogCount = 16
)

// Successors lists the members that receive shards from one log, in ascending order of incarnation.
type Successors struct {
	Peers []rpc.Peer
	// SelfIndex is the position of this process in Peers.
	SelfIndex int
}

// ListSuccessors returns the members of current that are in incarnations.
func ListSuccessors(current *clustermap.Map, incarnations []clustermap.IncarnationID, self clustermap.IncarnationID) (successors Successors) {
	for _, member := range current.Members {
		if member.Incarnation == self {
			successors.SelfIndex = len(successors.Peers)
		}
		if member.Incarnation == self || slices.Contains(incarnations, member.Incarnation) {
			successors.Peers = append(successors.Peers, member.GetPeer())
		}
	}
	return successors
}

// findReader returns the index of the successor that reads the stripe of sequence.
func (s Successors) findReader(sequence uint64) int {
	return int(sequence / stripeBatchCount % uint64(max(len(s.Peers), 1)))
}

// SharedReader divides the reads of a failed owner's log among its successors. Each batch holds records of every shard,
// so each successor would otherwise read all of them from the same three backend servers. Instead it reads some stripes, and
// sends the others their records. It can start while the lease runs out: a batch has only one value (R1), so a read
// before the seal returns the same bytes as one after it. A SharedReader is safe for concurrent use.
type SharedReader struct {
	endpoint  rpc.Endpoint
	store     backend.Backend
	readSlots *sched.Semaphore

	mutex sync.Mutex
	logs  map[clustermap.IncarnationID]*cachedLog
}

// cachedLog holds what has been read of one log. SharedReader.mutex guards it.
type cachedLog struct {
	stripes map[uint64]*cachedStripe
	// replay is the latest one that Prefetch has started, or nil.
	replay *prefetchedReplay
}

// cachedStripe holds the batches of one stripe that have been read. lock guards them.
type cachedStripe struct {
	lock    *sched.Semaphore
	batches [stripeBatchCount]*batch
}

func newCachedStripe(runtime sched.Runtime) *cachedStripe {
	return &cachedStripe{lock: sched.NewSemaphore(runtime, 1)}
}

// NewSharedReader returns a SharedReader that answers the other successors on endpoint.
func NewSharedReader(endpoint rpc.Endpoint, store backend.Backend) *SharedReader {
	r := &SharedReader{
		endpoint: endpoint, store: store, readSlots: sched.NewSemaphore(endpoint.Runtime, readSlotCount), logs: map[clustermap.IncarnationID]*cachedLog{},
	}
	readStripe.Handle(endpoint, r.readLocally)
	return r
}

// ReadSealedLog is like the function of that name. It reads nothing if Prefetch has found the same end, for the same shards.
func (r *SharedReader) ReadSealedLog(incarnation clustermap.IncarnationID, end uint64, shards []clustermap.ShardID, successors Successors) (map[clustermap.ShardID]*ShardState, error) {
	if states := r.waitForPrefetchedStates(incarnation, end, shards); states != nil {
		return states, nil
	}
	return replayLog(r.endpoint.Runtime, r.store, incarnation, end, shards, r.newRecordReader(end, successors))
}

// newRecordReader returns a function that gets each stripe of a log through end from its reader among successors.
func (r *SharedReader) newRecordReader(end uint64, successors Successors) func(*stripeRequest) (*stripeReply, error) {
	hasFailed := make([]atomic.Bool, len(successors.Peers))
	return func(request *stripeRequest) (*stripeReply, error) {
		// A log that ends in its first stripe is not worth a connection.
		if index := successors.findReader(request.First); index != successors.SelfIndex && end >= stripeBatchCount && !hasFailed[index].Load() {
			peer := successors.Peers[index]
			if health := r.endpoint.GetHealth(peer); health.IsResponsive() {
				if reply, err := readStripe.CallWhile(r.endpoint, peer, stripeTimeout, request, healthCheckInterval, health.IsResponsive); err == nil {
					return reply, nil
				}
				hasFailed[index].Store(true)
			}
		}
		return r.readLocally(request)
	}
}

func (r *SharedReader) readLocally(request *stripeRequest) (*stripeReply, error) {
	if request.First > request.Last {
		return &stripeReply{}, nil
	}
	if request.First/stripeBatchCount != request.Last/stripeBatchCount {
		return nil, fmt.Errorf("batches first=%d and last=%d are not in one stripe of %d", request.First, request.Last, stripeBatchCount)
	}
	return r.getStripe(request.Incarnation, request.First/stripeBatchCount).readRecords(loopRuntime{r.endpoint.Runtime}, r.store, request, r.readSlots)
}

// loopRuntime starts tasks in place of goroutines. A short call then costs no new stack and no wake-up of a thread.
type loopRuntime struct{ sched.Runtime }

func (r loopRuntime) Go(task func()) { r.GoOnLoop(task) }

// getLog requires r.mutex. Beyond maxCachedLogCount, its result is not retained.
func (r *SharedReader) getLog(incarnation clustermap.IncarnationID) *cachedLog {
	cached, runtime := r.logs[incarnation], r.endpoint.Runtime
	if cached != nil {
		return cached
	}
	if cached = (&cachedLog{stripes: map[uint64]*cachedStripe{}}); len(r.logs) < maxCachedLogCount {
		r.logs[incarnation] = cached
		runtime.Go(func() {
			runtime.Sleep(cacheRetention)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			delete(r.logs, incarnation)
		})
	}
	return cached
}

func (r *SharedReader) getStripe(incarnation clustermap.IncarnationID, number uint64) *cachedStripe {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stripes := r.getLog(incarnation).stripes
	if stripes[number] == nil {
		stripes[number] = newCachedStripe(r.endpoint.Runtime)
	}
	return stripes[number]
}

// readRecords answers request, and reads from store the batches that the stripe lacks.
func (s *cachedStripe) readRecords(runtime sched.Runtime, store backend.Backend, request *stripeRequest, readSlots *sched.Semaphore) (*stripeReply, error) {
	s.lock.Acquire(1, sched.Forever)
	defer s.lock.Release(1)
	batches, reply := s.batches[request.First%stripeBatchCount:request.Last%stripeBatchCount+1], &stripeReply{}
	if slices.Contains(batches, nil) {
		readSlots.Acquire(1, sched.Forever)
		defer readSlots.Release(1)
		err := sched.RunParallel(runtime, len(batches), len(batches), func(index int) (err error) {
			if batches[index] == nil {
				batches[index], err = readBatch(store, getPartition(request.Incarnation), request.First+uint64(index))
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	for _, read := range batches {
		for _, decision := range read.records {
			if _, isRequested := slices.BinarySearch(request.Shards, decision.shard); isRequested {
				reply.Records = append(reply.Records, replayedRecord{read.Sequence, decision.shard, decision.payload})
			}
		}
	}
	return reply, nil
}

// listStripes returns the requests for batches. shards is sorted.
func listStripes(batches Range, shards []clustermap.ShardID) (requests []stripeRequest) {
	for first := batches.First; first <= batches.Last; first += stripeBatchCount - first%stripeBatchCount {
		requests = append(requests, stripeRequest{batches.Incarnation, first, min(batches.Last, first+stripeBatchCount-first%stripeBatchCount-1), shards})
	}
	return requests
}
