package collector

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/platform/sched"
)

const (
	// Marks are stored every minSpillInterval, or every 1/spillAgeDivisor of the age at which they become due. A crash loses that many.
	minSpillInterval = 30 * time.Second
	spillAgeDivisor  = 32
	// A scope keeps at most marksPerObject stored marks for each of its objects, and at least minMarkLimit.
	// Marks repeat and outlive their versions, so those of a cache that evicts nothing would grow for ever.
	marksPerObject = 2
	minMarkLimit   = 1024
)

// dueMark is the mark of an object that is about to be evicted.
type dueMark struct {
	hitMark
	scope markScope
}

func compareDueMarks(left, right dueMark) int {
	return cmp.Or(compareMarks(left.hitMark, right.hitMark), compareScopes(left.scope, right.scope))
}

// markStore orders the marks of one server's shards by write time, in memory and in the backend. One goroutine uses it.
type markStore struct {
	*environment
	buffer *markBuffer
	shards map[clustermap.ShardID]*shardFiles
	// spilledAt is when all recent marks were last stored.
	spilledAt time.Duration
	// caches is from the map of the latest followCaches.
	caches []*clustermap.Bucket
}

// followCaches lets objects be marked again after a change of the settings under which marks are discarded or refused.
func (m *markStore) followCaches(current *clustermap.Map) {
	caches := listCaches(current)
	if !slices.EqualFunc(caches, m.caches, func(left, right *clustermap.Bucket) bool {
		return left.ID == right.ID && left.Limits.ExpireAfter == right.Limits.ExpireAfter && slices.Equal(left.LifecycleRules, right.LifecycleRules)
	}) {
		m.buffer.forgetRepeats()
	}
	m.caches = caches
}

// runOnShards calls task for the shards that are served or have recent marks.
func (m *markStore) runOnShards(description string, task func(id clustermap.ShardID, files *shardFiles) error) {
	ids := slices.Sorted(maps.Keys(m.shards))
	err := sched.RunParallel(m.Endpoint.Runtime, len(ids), scanConcurrency, func(index int) error { return task(ids[index], m.shards[ids[index]]) })
	if err != nil {
		m.recordFailure(slog.LevelInfo, description+" failed", err)
	}
}

func listCaches(current *clustermap.Map) (caches []*clustermap.Bucket) {
	for index := range current.Buckets {
		if current.Buckets[index].Limits.CacheBytes > 0 {
			caches = append(caches, &current.Buckets[index])
		}
	}
	return caches
}

// followShards follows the shards that arrive, and stores the marks of those that leave, for their next owner.
func (m *markStore) followShards(current *clustermap.Map) {
	now, isServed := m.Endpoint.Runtime.Now(), map[clustermap.ShardID]bool{}
	follow := func(id clustermap.ShardID) {
		if m.shards[id] == nil {
			m.shards[id] = newShardFiles(m.Backend, id, now)
		}
	}
	for _, shard := range m.Owner.ListShards() {
		if isServed[shard.ID] = true; m.shards[shard.ID] == nil {
			m.buffer.forgetRepeats() // The shard may return from an owner that has lost its marks.
		}
		follow(shard.ID)
	}
	var leaving []markScope
	for _, scope := range m.buffer.listScopes() {
		if follow(scope.shard); !isServed[scope.shard] || current.Shards[scope.shard].Releasing {
			leaving = append(leaving, scope)
		}
	}
	m.spillScopes(current, leaving)
	maps.DeleteFunc(m.shards, func(id clustermap.ShardID, _ *shardFiles) bool { return !isServed[id] })
}

// spillScopes stores the recent marks of scopes.
func (m *markStore) spillScopes(current *clustermap.Map, scopes []markScope) {
	if len(scopes) == 0 {
		return
	}
	m.runOnShards("storing the marks of cache hits", func(id clustermap.ShardID, files *shardFiles) (err error) {
		for _, scope := range scopes {
			if scope.shard != id {
				continue
			}
			if marks := m.buffer.takeMarks(scope, clustermap.EndOfTime); isCache(current, scope.bucket) {
				unstored, storeErr := files.storeMarks(m.Endpoint.Runtime, scope.bucket, marks, current.ClusterTime)
				m.buffer.addMarks(scope, unstored...)
				err = cmp.Or(err, storeErr)
			}
		}
		return err
	})
}

// getSpillInterval returns the interval for the cache that turns over fastest. It is minSpillInterval while none is full.
func getSpillInterval(current *clustermap.Map) time.Duration {
	shortestAge := clustermap.EndOfTime
	for _, cache := range listCaches(current) {
		if cache.Retention.RefreshBefore > 0 {
			shortestAge = min(shortestAge, current.ClusterTime-cache.Retention.RefreshBefore)
		}
	}
	if shortestAge == clustermap.EndOfTime {
		return minSpillInterval
	}
	return min(max(minSpillInterval, time.Duration(shortestAge/spillAgeDivisor)*time.Millisecond), maxListInterval)
}

// spillIfDue stores all recent marks, and then bounds the stored ones.
func (m *markStore) spillIfDue(current *clustermap.Map) {
	now := m.Endpoint.Runtime.Now()
	if now-m.spilledAt < getSpillInterval(current) && m.buffer.byteCount.Load() < spillMarkBytes {
		return
	}
	scopes := m.buffer.listScopes()
	if m.spilledAt = now; len(scopes) == 0 {
		return
	}
	m.spillScopes(current, scopes)
	objectCounts, isCounted := map[markScope]int64{}, map[clustermap.ShardID]bool{}
	m.Owner.ReadBucketUsage(func(shard *metadata.ShardUsage) {
		isCounted[shard.ID] = true
		for _, group := range shard.Table.Groups {
			objectCount, _ := group.Slots.GetTotals()
			objectCounts[markScope{shard.ID, group.Key.Bucket}] += objectCount
		}
	})
	for _, scope := range scopes {
		files := m.shards[scope.shard]
		if files == nil || !isCounted[scope.shard] {
			continue
		}
		cutoff, _ := clustermap.GetCutoff(current, scope.bucket, "")
		droppedCount, err := files.limitMarks(m.Endpoint.Runtime, scope.bucket, cutoff, minMarkLimit+marksPerObject*objectCounts[scope])
		if m.counters.droppedHitCount.Add(droppedCount); droppedCount > 0 {
			m.buffer.forgetRepeats()
		}
		if err != nil {
			m.recordFailure(slog.LevelInfo, "compacting the marks of cache hits failed", err)
		}
	}
}

// takeDueMarks removes and returns the marks below each cache's time in hands.
// takenBefore has, for each cache, the write time below which no mark remains.
func (m *markStore) takeDueMarks(current *clustermap.Map, hands cacheTimes) (due []dueMark, takenBefore cacheTimes) {
	var mutex sync.Mutex
	caches, takenBefore := listCaches(current), maps.Clone(hands)
	m.runOnShards("reading the marks of cache hits", func(id clustermap.ShardID, files *shardFiles) error {
		err := files.listIfDue(m.Endpoint.Runtime.Now(), len(caches) > 0)
		// A file of a bucket that a newer map has made a cache is stored after current.
		files.discardFiles(func(file *markFile) bool {
			_, isOfCache := slices.BinarySearchFunc(caches, file.bucket, func(cache *clustermap.Bucket, id clustermap.BucketID) int { return cmp.Compare(cache.ID, id) })
			return !isOfCache && file.storedAt < current.ClusterTime
		})
		for _, cache := range caches {
			scope, end := markScope{id, cache.ID}, hands[cache.ID]
			cutoff, _ := clustermap.GetCutoff(current, cache.ID, "")
			stored, storedBefore, takeErr := files.takeMarks(cache.ID, cutoff, end)
			if !files.isListed {
				storedBefore = 0
			}
			marks := append(stored, m.buffer.takeMarks(scope, max(cutoff, end))...)
			m.counters.droppedHitCount.Add(files.evictedMarkCount)
			files.evictedMarkCount = 0
			mutex.Lock()
			for _, mark := range marks {
				due = append(due, dueMark{mark, scope})
			}
			takenBefore[cache.ID], err = min(takenBefore[cache.ID], storedBefore), cmp.Or(err, takeErr)
			mutex.Unlock()
		}
		return err
	})
	return due, takenBefore
}

func (m *markStore) deleteObsoleteFiles() {
	m.runOnShards("deleting the marks of cache hits", func(_ clustermap.ShardID, files *shardFiles) error { return files.deleteObsoleteFiles() })
}
