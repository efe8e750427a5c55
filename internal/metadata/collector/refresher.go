package collector

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/sched"
)

const (
	// refreshRoundPause separates two rounds, so that each starts a batch of refreshes.
	refreshRoundPause = 50 * time.Millisecond
	// The marks that become due in one round of the planner are refreshed evenly over refreshSpreadPercent of the time until its next.
	refreshSpreadPercent = 75
	// refreshSharePercent is the pacer's share. Zipf reuse needs about 15 refreshes for 100 requests.
	refreshSharePercent = 25
	// maxQueuedMarkCount is the length of the queue at which no further marks are taken.
	maxQueuedMarkCount = 1 << 16
)

// cacheTimes has a write time for each cache.
type cacheTimes map[clustermap.BucketID]clustermap.ClusterTime

// refresher gives a cache the CLOCK policy. A hit marks its object. Shortly before the eviction, a marked
// object is copied forward, which dates it now and so clears the mark. A lost mark only costs a later miss.
type refresher struct {
	*environment
	pacer              *pacer
	wake, wakeReporter sched.Signal
	// stopped is set by storeAllMarks, and is notified once a round has stored them.
	stopped atomic.Pointer[sched.Signal]
	// publishedHands is a copy of hands.times, or nil before the first round.
	publishedHands atomic.Pointer[cacheTimes]

	// Only runRound's goroutine uses these, apart from marks.buffer.
	marks markStore
	hands refreshHands
	// queue has the due marks whose refresh has not started, oldest first. It should be empty at deadline.
	queue    []dueMark
	deadline time.Duration
	// takenBefore is the write time below which no mark remained in marks.
	takenBefore cacheTimes

	mutex   sync.Mutex
	running map[dueMark]bool
	// refreshedBefore is the write time below which every marked object of refreshedShards has been refreshed. Only runRound's goroutine changes them.
	refreshedBefore cacheTimes
	refreshedShards []clustermap.ShardID
}

func newRefresher(shared *environment) *refresher {
	return &refresher{
		environment: shared, pacer: newPacer(shared, refreshSharePercent, false), running: map[dueMark]bool{},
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

// storeAllMarks ends the refreshes, and waits up to timeout until every mark that is only in memory is stored.
func (r *refresher) storeAllMarks(timeout time.Duration) {
	stopped := r.Endpoint.Runtime.NewSignal()
	r.stopped.Store(&stopped)
	r.wake.Notify()
	stopped.Wait(timeout)
}

// markObject is on the path of a read. It reports whether eviction may pass the mark, because a hand has (R53).
func (r *refresher) markObject(current *clustermap.Map, bucket *clustermap.Bucket, key string, writtenAt clustermap.ClusterTime) (isEvictable bool) {
	keyHash, buffer := clustermap.HashKey(bucket.ID, key), r.marks.buffer
	bufferedBytes := buffer.byteCount.Load()
	if bufferedBytes >= 2*spillMarkBytes {
		r.counters.droppedHitCount.Add(1)
		return writtenAt < bucket.Retention.RefreshBefore
	}
	if !buffer.isRepeated(keyHash, writtenAt) {
		// The clone keeps the mark from retaining a request's buffer.
		buffer.addMarks(markScope{clustermap.ShardID(keyHash % uint64(len(current.Shards))), bucket.ID}, hitMark{writtenAt, strings.Clone(key)})
		if writtenAt < bucket.Retention.RefreshBefore || bufferedBytes >= spillMarkBytes {
			r.wake.Notify()
		}
	}
	// A round publishes its hands before it takes the marks, so the round that passes writtenAt after this load finds the mark.
	hands := r.publishedHands.Load()
	return hands != nil && writtenAt < (*hands)[bucket.ID]
}

// getRefreshedBefore returns the write time below which the server has refreshed every marked object of scope.
func (r *refresher) getRefreshedBefore(scope markScope) clustermap.ClusterTime {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isFollowed := slices.BinarySearch(r.refreshedShards, scope.shard); !isFollowed {
		return 0
	}
	return r.refreshedBefore[scope.bucket]
}

func (r *refresher) runRound() {
	current, runtime := r.Watcher.GetMap(), r.Endpoint.Runtime
	if current == nil {
		return
	}
	// A refresh that fails returns its mark before it stops running, so each is in this copy or in the queue.
	r.mutex.Lock()
	running := slices.Collect(maps.Keys(r.running))
	r.mutex.Unlock()
	if stopped := r.stopped.Load(); stopped != nil {
		for _, mark := range slices.Concat(r.queue, running) {
			r.marks.buffer.addMarks(mark.scope, mark.hitMark)
		}
		r.queue = nil
		r.marks.followShards(current)
		r.marks.spillScopes(current, r.marks.buffer.listScopes())
		(*stopped).Notify()
		return
	}
	if len(r.queue) < maxQueuedMarkCount {
		r.queueDueMarks(current)
	}
	if !r.recordProgress(current, running) || len(r.queue) > 0 {
		r.wake.Notify()
	}
	roundEnd := runtime.Now() + refreshRoundPause
	roundCount := 1 + int(max(r.deadline-roundEnd, 0)/refreshRoundPause)
	for count := (len(r.queue) + roundCount - 1) / roundCount; count > 0 && runtime.Now() < roundEnd; count-- {
		r.startRefresh(r.queue[0])
		r.queue = r.queue[1:]
	}
	r.marks.spillIfDue(current)
	r.marks.deleteObsoleteFiles()
	runtime.Sleep(max(roundEnd-runtime.Now(), 0))
}

// queueDueMarks sets a deadline for the marks that the hands have passed, unless earlier ones have missed theirs.
func (r *refresher) queueDueMarks(current *clustermap.Map) {
	r.marks.followCaches(current)
	r.marks.followShards(current)
	r.hands.advanceHands(current, r.Endpoint.Runtime.Now(), r.options.getBucketInterval())
	r.publishedHands.Store(new(r.hands.times))
	due, takenBefore := r.marks.takeDueMarks(current, r.hands.times)
	if now := r.Endpoint.Runtime.Now(); len(r.queue) == 0 && !maps.Equal(takenBefore, r.takenBefore) && r.hands.areReachedBy(takenBefore) {
		r.deadline = now + r.options.getBucketInterval()*refreshSpreadPercent/100
	}
	if r.takenBefore = takenBefore; len(due) > 0 {
		r.queue = append(r.queue, due...)
		slices.SortFunc(r.queue, compareDueMarks)
		r.queue = slices.Compact(r.queue)
	}
}

// hasReachedRefreshBefore reports whether no time is below its cache's Retention.RefreshBefore.
func hasReachedRefreshBefore(current *clustermap.Map, times cacheTimes) bool {
	return !slices.ContainsFunc(listCaches(current), func(cache *clustermap.Bucket) bool { return times[cache.ID] < cache.Retention.RefreshBefore })
}

// recordProgress raises refreshedBefore, and reports whether that has reached what current asks for. A hit on an
// object below refreshedBefore does not lower it, or a stream of such hits would stop eviction.
func (r *refresher) recordProgress(current *clustermap.Map, running []dueMark) (isComplete bool) {
	before, shards := maps.Clone(r.takenBefore), slices.Sorted(maps.Keys(r.marks.shards))
	for _, unfinished := range [][]dueMark{running, r.queue} {
		for _, mark := range unfinished {
			before[mark.scope.bucket] = min(before[mark.scope.bucket], mark.WrittenAt)
		}
	}
	if slices.Equal(shards, r.refreshedShards) {
		for id := range before {
			before[id] = min(max(before[id], r.refreshedBefore[id]), r.takenBefore[id])
		}
	}
	isChanged := !maps.Equal(before, r.refreshedBefore)
	r.mutex.Lock()
	r.refreshedBefore, r.refreshedShards = before, shards
	r.mutex.Unlock()
	if isComplete = hasReachedRefreshBefore(current, before); isComplete && isChanged {
		r.wakeReporter.Notify() // The planner may evict more.
	}
	return isComplete
}

// startRefresh waits for the pacer.
func (r *refresher) startRefresh(mark dueMark) {
	if cutoff, _ := clustermap.GetCutoff(r.Watcher.GetMap(), mark.scope.bucket, mark.Key); mark.WrittenAt < cutoff {
		r.counters.droppedHitCount.Add(1)
		return
	}
	r.mutex.Lock()
	r.running[mark] = true
	r.mutex.Unlock()
	r.pacer.startTask(getTaskCost(&metadatarpc.Entry{Key: mark.Key}), 0, func() bool {
		err := r.refreshObject(mark)
		if err != nil && !errors.Is(err, metadata.ErrEntryChanged) && !errors.Is(err, object.ErrDataLost) {
			// The next round tries again, or passes the mark to the shard's next owner.
			if r.marks.buffer.addMarks(mark.scope, mark.hitMark); !metadata.IsShardUnavailable(err) {
				r.recordFailure(slog.LevelInfo, "refreshing a cached object failed", fmt.Errorf("bucket=%d key=%q: %w", mark.scope.bucket, mark.Key, err))
			}
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.running, mark)
		return err == nil
	})
}

// refreshObject copies first, so that the owner decides against the state after the copy (R20).
func (r *refresher) refreshObject(mark dueMark) error {
	entry, err := r.Owner.ReadEntry(mark.scope.bucket, mark.Key)
	if err != nil {
		return err
	} else if entry.Object.WrittenAt != mark.WrittenAt {
		return metadata.ErrEntryChanged
	}
	replacement, err := r.copyPieces(r.RefreshData, entry, entry.Object.Pieces, entry.Object.Size)
	if err == nil {
		err = r.Owner.Refresh(entry, replacement)
	}
	if err == nil {
		r.counters.refreshedBytes.Add(entry.Object.Size)
	}
	return err
}
