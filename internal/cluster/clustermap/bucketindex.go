package clustermap

import "sync/atomic"

// BucketIndex finds buckets by name in constant time, for a process that does so in each request. Any goroutine may use it. Its zero value is ready.
type BucketIndex struct {
	latest atomic.Pointer[indexedBuckets]
}

// indexedBuckets is immutable. It holds for every map that shares buckets, which a delta without a change of a bucket does.
type indexedBuckets struct {
	buckets []Bucket
	byName  map[string]*Bucket
}

// FindBucket is current.FindBucketByName. current must be a published map, and should be the latest: another list of buckets rebuilds the index.
func (i *BucketIndex) FindBucket(current *Map, name string) *Bucket {
	indexed := i.latest.Load()
	if indexed == nil || !isSameList(indexed.buckets, current.Buckets) {
		indexed = &indexedBuckets{buckets: current.Buckets, byName: make(map[string]*Bucket, len(current.Buckets))}
		for index := range current.Buckets {
			indexed.byName[current.Buckets[index].Name] = &current.Buckets[index]
		}
		i.latest.Store(indexed)
	}
	return indexed.byName[name]
}
