package commitlog

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// stripeBatchCount is the number of consecutive batches that one successor reads for all.
	stripeBatchCount = 32
	// stripeTimeout is how long a successor waits for another, before it reads that stripe itself.
	stripeTimeout = 500 * time.Millisecond
	// cacheRetention is how long the batches of a log are kept, also for a takeover that does not happen.
	cacheRetention = 5 * time.Second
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

// findReader returns the other successor that reads the stripe of sequence, or nil if this process does.
func (s Successors) findReader(sequence uint64) *rpc.Peer {
	if index := int(sequence / stripeBatchCount % uint64(max(len(s.Peers), 1))); index != s.SelfIndex {
		return &s.Peers[index]
	}
	return nil
}

// SharedReader divides the reads of a failed owner's log among its successors. Each batch holds records of every shard,
// so each successor would otherwise read all of them from the same three backend servers. Instead it reads some stripes, and
// sends the others their records. It can start while the lease runs out: a batch has only one value (R1), so a read
// before the seal returns the same bytes as one after it. A SharedReader is safe for concurrent use.
type SharedReader struct {
	endpoint rpc.Endpoint
	store    backend.Backend

	mutex sync.Mutex
	logs  map[clustermap.IncarnationID]map[uint64]*cachedStripe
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
	r := &SharedReader{endpoint: endpoint, store: store, logs: map[clustermap.IncarnationID]map[uint64]*cachedStripe{}}
	readStripe.Handle(endpoint, r.readLocally)
	return r
}

// ReadSealedLog is like the function of that name.
func (r *SharedReader) ReadSealedLog(incarnation clustermap.IncarnationID, end uint64, shards []clustermap.ShardID, successors Successors) (map[clustermap.ShardID]*ShardState, error) {
	return replayLog(r.endpoint.Runtime, r.store, incarnation, end, shards, func(request *stripeRequest) (*stripeReply, error) {
		// A log that ends in its first stripe is not worth a connection.
		if peer := successors.findReader(request.First); peer != nil && end >= stripeBatchCount && r.endpoint.GetHealth(*peer).IsResponsive() {
			if reply, err := readStripe.Call(r.endpoint, *peer, stripeTimeout, request); err == nil {
				return reply, nil
			}
		}
		return r.readLocally(request)
	})
}

// StartPrefetch reads this process's stripes of what a replay of incarnation's log would need now. It does not block.
func (r *SharedReader) StartPrefetch(incarnation clustermap.IncarnationID, successors Successors) {
	for index, peer := range successors.Peers {
		if index != successors.SelfIndex { // An empty request opens the connection.
			readStripe.Send(r.endpoint, peer, stripeTimeout, &stripeRequest{First: 1}, func(*stripeReply, error) {})
		}
	}
	r.endpoint.Runtime.Go(func() { _ = r.prefetchStripes(incarnation, successors) }) // ReadSealedLog reads whatever is missing.
}

// prefetchStripes reads one stripe at a time, so that a wrong suspicion delays few commits.
func (r *SharedReader) prefetchStripes(incarnation clustermap.IncarnationID, successors Successors) error {
	highest, err := GetHighestSequence(r.store, incarnation)
	if err != nil || highest == 0 {
		return err
	}
	last, err := readBatch(r.store, getPartition(incarnation), highest)
	if err != nil {
		return err
	}
	// The highest batches may follow a gap.
	for _, request := range slices.Backward(listStripes(incarnation, last.ReplayStart, last.Committed, nil)) {
		if successors.findReader(request.First) == nil && err == nil {
			_, err = r.readLocally(&request)
		}
	}
	return err
}

func (r *SharedReader) readLocally(request *stripeRequest) (*stripeReply, error) {
	if request.First > request.Last {
		return &stripeReply{}, nil
	}
	if request.First/stripeBatchCount != request.Last/stripeBatchCount {
		return nil, fmt.Errorf("batches first=%d and last=%d are not in one stripe of %d", request.First, request.Last, stripeBatchCount)
	}
	return r.getStripe(request.Incarnation, request.First/stripeBatchCount).readRecords(r.endpoint.Runtime, r.store, request)
}

func (r *SharedReader) getStripe(incarnation clustermap.IncarnationID, number uint64) *cachedStripe {
	runtime := r.endpoint.Runtime
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.logs[incarnation] == nil {
		if len(r.logs) >= maxCachedLogCount {
			return newCachedStripe(runtime)
		}
		r.logs[incarnation] = map[uint64]*cachedStripe{}
		runtime.Go(func() {
			runtime.Sleep(cacheRetention)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			delete(r.logs, incarnation)
		})
	}
	if r.logs[incarnation][number] == nil {
		r.logs[incarnation][number] = newCachedStripe(runtime)
	}
	return r.logs[incarnation][number]
}

// readRecords answers request, and reads from store the batches that the stripe lacks.
func (s *cachedStripe) readRecords(runtime sched.Runtime, store backend.Backend, request *stripeRequest) (*stripeReply, error) {
	s.lock.Acquire(1, sched.Forever)
	defer s.lock.Release(1)
	batches, reply := s.batches[request.First%stripeBatchCount:request.Last%stripeBatchCount+1], &stripeReply{}
	if slices.Contains(batches, nil) {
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

// listStripes returns the requests for the batches from first through last. shards is sorted.
func listStripes(incarnation clustermap.IncarnationID, first, last uint64, shards []clustermap.ShardID) (requests []stripeRequest) {
	for ; first <= last; first += stripeBatchCount - first%stripeBatchCount {
		requests = append(requests, stripeRequest{incarnation, first, min(last, first+stripeBatchCount-first%stripeBatchCount-1), shards})
	}
	return requests
}
