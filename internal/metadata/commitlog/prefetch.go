package commitlog

import (
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/platform/sched"
)

const (
	// prefetchRetention is how long the batches of a log are kept for a takeover that may not happen.
	prefetchRetention = 5 * time.Second
	// maxPrefetchedLogCount bounds the memory of a Prefetcher.
	maxPrefetchedLogCount = 4
	// prefetchConcurrency is below replayConcurrency, so that a wrong suspicion delays few commits.
	prefetchConcurrency = 32
)

// Prefetcher reads the logs of suspected incarnations while their leases run out, so that a takeover does not wait for
// those reads. A batch has only one value (R1), so a read before the seal returns the same bytes as one after it.
// The zero value is ready to use, and is safe for concurrent use.
type Prefetcher struct {
	mutex sync.Mutex
	logs  map[clustermap.IncarnationID]*PrefetchedLog
}

// PrefetchedLog holds some of the batches of one log.
type PrefetchedLog struct {
	batches map[uint64]*batch
}

// StartPrefetch reads the batches that a replay of incarnation's log would need now. It does not block.
func (p *Prefetcher) StartPrefetch(runtime sched.Runtime, store backend.Backend, incarnation clustermap.IncarnationID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.logs[incarnation] != nil || len(p.logs) >= maxPrefetchedLogCount {
		return
	}
	if p.logs == nil {
		p.logs = map[clustermap.IncarnationID]*PrefetchedLog{}
	}
	p.logs[incarnation] = &PrefetchedLog{batches: map[uint64]*batch{}}
	runtime.Go(func() {
		_ = p.readBatches(runtime, store, incarnation) // ReadSealedLog reads whatever is missing.
		runtime.Sleep(prefetchRetention)
		p.TakeLog(incarnation)
	})
}

func (p *Prefetcher) readBatches(runtime sched.Runtime, store backend.Backend, incarnation clustermap.IncarnationID) error {
	partition := getPartition(incarnation)
	highest, err := GetHighestSequence(store, incarnation)
	if err != nil || highest == 0 {
		return err
	}
	last, err := readBatch(store, partition, highest)
	if err != nil {
		return err
	}
	var hasEnded atomic.Bool
	return sched.RunParallel(runtime, int(highest+1-last.ReplayStart), prefetchConcurrency, func(index int) error {
		if hasEnded.Load() {
			return nil
		}
		read, err := readBatch(store, partition, highest-uint64(index))
		if err != nil || !p.storeBatch(incarnation, read) {
			hasEnded.Store(true)
		}
		return err
	})
}

// storeBatch returns false if the log has been taken.
func (p *Prefetcher) storeBatch(incarnation clustermap.IncarnationID, read *batch) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	log := p.logs[incarnation]
	if log != nil {
		log.batches[read.Sequence] = read
	}
	return log != nil
}

// TakeLog ends the prefetch of incarnation's log, and returns the batches that it has read, which may be none.
func (p *Prefetcher) TakeLog(incarnation clustermap.IncarnationID) (taken PrefetchedLog) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if log := p.logs[incarnation]; log != nil {
		taken = *log
		delete(p.logs, incarnation)
	}
	return taken
}
