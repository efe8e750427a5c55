package collector

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/platform/sched"
)

// minRefreshPause separates two rounds, so that hits on objects that are already due form batches.
const minRefreshPause = 50 * time.Millisecond

// refresher gives a cache the CLOCK policy. A hit marks its object. Shortly before the eviction, a marked
// object is copied forward, which dates it now and so clears the mark. A lost mark only costs a later miss.
type refresher struct {
	*environment
	marks    markStore
	pipeline *pipeline
	// copySlots limits the bytes of the running tasks, whose sizes are not known when they start.
	copySlots    *sched.Semaphore
	wake         sched.Signal
	wakeReporter sched.Signal
	latency      copyLatency

	mutex sync.Mutex
	// startedBefore has, for each cache, the write time below which the refresh of every marked object has started.
	startedBefore map[clustermap.BucketID]clustermap.ClusterTime
	running       map[dueMark]bool
	// isReportDue is set from a change of startedBefore until no refresh is running.
	isReportDue bool
}

func newRefresher(shared *environment) *refresher {
	return &refresher{
		environment: shared, pipeline: newPipeline(shared.Endpoint.Runtime), running: map[dueMark]bool{},
		startedBefore: map[clustermap.BucketID]clustermap.ClusterTime{},
		copySlots:     sched.NewSemaphore(shared.Endpoint.Runtime, pipelineSlotCount),
		marks: markStore{
			environment: shared, buffer: &markBuffer{scopes: map[markScope]*recentMarks{}},
			shards: map[clustermap.ShardID]*shardFiles{}, spilledAt: shared.Endpoint.Runtime.Now(),
		},
	}
}

func (r *refresher) startRounds(wakeReporter sched.Signal) {
	r.wakeReporter = wakeReporter
	r.wake = sched.RunPeriodically(r.ctx, r.Endpoint.Runtime, r.options.getBucketInterval(), r.runRound)
	r.Watcher.Subscribe(r.wake.Notify)
	r.Owner.SetHitListener(r.markObject)
}

// markObject is on the path of a read.
func (r *refresher) markObject(current *clustermap.Map, bucket *clustermap.Bucket, key string, writtenAt clustermap.ClusterTime) {
	keyHash, buffer := clustermap.HashKey(bucket.ID, key), r.marks.buffer
	bufferedBytes := buffer.byteCount.Load()
	if bufferedBytes >= 2*spillMarkBytes {
		r.counters.droppedHitCount.Add(1)
		return
	}
	if buffer.isRepeated(keyHash, writtenAt) {
		return
	}
	// The clone keeps the mark from retaining a request's buffer.
	buffer.addMarks(markScope{clustermap.ShardID(keyHash % uint64(len(current.Shards))), bucket.ID}, hitMark{writtenAt, strings.Clone(key)})
	if writtenAt < bucket.Retention.RefreshBefore || bufferedBytes >= spillMarkBytes {
		r.wake.Notify()
	}
}

// getRefreshedBefore returns the write time below which the server has refreshed every marked object of bucket.
func (r *refresher) getRefreshedBefore(bucket clustermap.BucketID) clustermap.ClusterTime {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	before := r.startedBefore[bucket]
	for mark := range r.running {
		if mark.scope.bucket == bucket {
			before = min(before, mark.WrittenAt)
		}
	}
	return before
}

func (r *refresher) runRound() {
	current := r.Watcher.GetMap()
	if current == nil {
		return
	}
	r.marks.followShards(current)
	due, takenBefore := r.marks.takeDueMarks(current)
	previous := maps.Clone(r.startedBefore) // Only this goroutine changes it.
	for _, mark := range due {
		r.startRefresh(mark, min(mark.WrittenAt, takenBefore[mark.scope.bucket]))
	}
	r.mutex.Lock()
	r.startedBefore, r.isReportDue = takenBefore, r.isReportDue || !maps.Equal(takenBefore, previous)
	r.reportIfIdle()
	r.mutex.Unlock()
	for _, cache := range listCaches(current) {
		if takenBefore[cache.ID] < cache.Retention.RefreshBefore {
			r.wake.Notify()
		}
	}
	r.marks.spillIfDue(current)
	r.marks.deleteObsoleteFiles()
	r.Endpoint.Runtime.Sleep(minRefreshPause)
}

// startRefresh waits for room in the pipeline. The refreshes of all marks below startedBefore have started.
func (r *refresher) startRefresh(mark dueMark, startedBefore clustermap.ClusterTime) {
	if cutoff, _ := clustermap.GetCutoff(r.Watcher.GetMap(), mark.scope.bucket, mark.Key); mark.WrittenAt < cutoff {
		r.counters.droppedHitCount.Add(1)
		return
	}
	r.mutex.Lock()
	r.startedBefore[mark.scope.bucket] = max(r.startedBefore[mark.scope.bucket], startedBefore)
	r.running[mark] = true
	r.mutex.Unlock()
	r.pipeline.startWeightedTask(r.latency.getTaskWeight(), func() {
		startedAt := r.Endpoint.Runtime.Now()
		copiedBytes, err := r.refreshObject(mark)
		if err != nil && !errors.Is(err, metadata.ErrEntryChanged) {
			// The next round tries again, or passes the mark to the shard's next owner.
			if r.marks.buffer.addMarks(mark.scope, mark.hitMark); !metadata.IsShardUnavailable(err) {
				r.recordFailure(slog.LevelInfo, "refreshing a cached object failed", fmt.Errorf("bucket=%d key=%q: %w", mark.scope.bucket, mark.Key, err))
			}
		}
		if copiedBytes > 0 {
			r.latency.recordCopy(copiedBytes, r.Endpoint.Runtime.Now()-startedAt)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.running, mark)
		r.reportIfIdle()
	})
}

// reportIfIdle tells the planner at once that it may evict more. It requires r.mutex.
func (r *refresher) reportIfIdle() {
	if r.isReportDue && len(r.running) == 0 {
		r.isReportDue = false
		r.wakeReporter.Notify()
	}
}

// refreshObject copies first, so that the owner decides against the state after the copy (R20).
func (r *refresher) refreshObject(mark dueMark) (copiedBytes int64, err error) {
	entry, err := r.Owner.ReadEntry(mark.scope.bucket, mark.Key)
	if err != nil || entry.Object.WrittenAt != mark.WrittenAt {
		return 0, err
	}
	size := entry.Object.Size
	r.copySlots.Acquire(getTaskWeight(size), sched.Forever)
	defer r.copySlots.Release(getTaskWeight(size))
	replacement, err := copyPieces(r.RefreshData, entry.Object.Pieces, size, r.Watcher.GetMap().GetVolumeClass(entry.Bucket, entry.Key))
	if err == nil {
		err = r.Owner.Refresh(entry, replacement)
	}
	if err == nil {
		r.counters.refreshedBytes.Add(size)
	}
	return size, err
}
