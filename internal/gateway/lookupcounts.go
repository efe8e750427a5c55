package gateway

import (
	"sync"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
)

// LookupCounts counts the reads of clients in one bucket, by whether the key existed.
type LookupCounts struct{ HitCount, MissCount uint64 }

// cachedBucketCount is the number of consecutive bucket IDs whose counters a loop finds without its mutex.
const cachedBucketCount = 64

// lookupCounters fills a cache line.
type lookupCounters struct {
	hitCount, missCount atomic.Uint64
	bucket              clustermap.BucketID
	_                   [44]byte
}

// lookupTable has the counters of one event loop, so that a read writes to no cache line of another thread.
type lookupTable struct {
	// cached is a direct-mapped cache of buckets.
	cached  [cachedBucketCount]atomic.Pointer[lookupCounters]
	mutex   sync.Mutex
	buckets map[clustermap.BucketID]*lookupCounters
}

func (t *lookupTable) countLookup(bucket clustermap.BucketID, isHit bool) {
	counters := t.cached[bucket%cachedBucketCount].Load()
	if counters == nil || counters.bucket != bucket {
		counters = t.loadCounters(bucket)
	}
	if isHit {
		counters.hitCount.Add(1)
	} else {
		counters.missCount.Add(1)
	}
}

func (t *lookupTable) loadCounters(bucket clustermap.BucketID) *lookupCounters {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counters := t.buckets[bucket]
	if counters == nil {
		if t.buckets == nil {
			t.buckets = map[clustermap.BucketID]*lookupCounters{}
		}
		counters = &lookupCounters{bucket: bucket}
		t.buckets[bucket] = counters
	}
	t.cached[bucket%cachedBucketCount].Store(counters)
	return counters
}

// addCounts adds the table's counts to totals, and removes the counters of deleted buckets.
func (t *lookupTable) addCounts(totals map[clustermap.BucketID]LookupCounts, getMap func() *clustermap.Map) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := getMap() // It is no older than the map of any counted read.
	for id, counters := range t.buckets {
		if current.FindBucket(id) == nil {
			delete(t.buckets, id)
		} else {
			totals[id] = LookupCounts{totals[id].HitCount + counters.hitCount.Load(), totals[id].MissCount + counters.missCount.Load()}
		}
	}
}

// GetLookupCounts returns the counts since the start for each existing bucket that has been read.
func (g *Gateway) GetLookupCounts() map[clustermap.BucketID]LookupCounts {
	totals := map[clustermap.BucketID]LookupCounts{}
	for loopIndex := range g.lookups {
		g.lookups[loopIndex].addCounts(totals, g.watcher.GetMap)
	}
	return totals
}
