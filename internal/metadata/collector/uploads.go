package collector

import (
	"maps"
	"slices"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/metadata/usage"
	"tenure/internal/platform/sched"
)

// uploadScanDivisor is the ratio of Options.ScannedEntriesPerSecond to the rate of the scans of caches' uploads, which repeat without end.
const uploadScanDivisor = 10

// uploadSlots has, for each cache, the sizes of its unfinished uploads by the time of their last write.
type uploadSlots map[clustermap.BucketID]usage.Histogram

// uploadEvictor makes an unfinished upload in a cache count like an object that was written with its latest part.
// A usage.Table cannot date it so, because each new part changes the date of the earlier ones.
type uploadEvictor struct {
	*environment
	scanner *scanner
	remover *entryRemover

	mutex sync.Mutex
	// scanned has the result of the latest scan of each shard.
	scanned map[clustermap.ShardID]uploadSlots
}

func newUploadEvictor(shared *environment, remover *entryRemover) *uploadEvictor {
	throttle := sched.NewThrottle(shared.Endpoint.Runtime, max(shared.options.ScannedEntriesPerSecond/uploadScanDivisor, 1))
	return &uploadEvictor{environment: shared, scanner: &scanner{shared, throttle}, remover: remover, scanned: map[clustermap.ShardID]uploadSlots{}}
}

// evictUploads dates the uploads of all caches, and removes those whose last write is below Retention.AbortBefore.
func (e *uploadEvictor) evictUploads() {
	current, served := e.Watcher.GetMap(), e.Owner.ListShards()
	e.mutex.Lock()
	maps.DeleteFunc(e.scanned, func(id clustermap.ShardID, _ uploadSlots) bool {
		return !slices.ContainsFunc(served, func(shard metadata.ShardStatus) bool { return shard.ID == id })
	})
	e.mutex.Unlock()
	if current != nil && len(listCaches(current)) > 0 {
		e.scanner.runOnShards("scanning the uploads of a shard's caches", func(id clustermap.ShardID) error { return e.scanShard(current, id) })
	}
}

func (e *uploadEvictor) scanShard(current *clustermap.Map, id clustermap.ShardID) error {
	tasks, slots := e.remover.pacer.newGroup(), uploadSlots{}
	defer tasks.waitForTasks()
	isCache := func(id clustermap.BucketID) bool {
		bucket := current.FindBucket(id)
		return bucket != nil && bucket.Limits.CacheBytes > 0
	}
	err := e.Owner.ScanUploadActivity(id, isCache, e.scanner.pauseScan, func(upload *metadatarpc.Entry, activity metadata.UploadActivity) error {
		if activity.LastWrite < current.FindBucket(upload.Bucket).Retention.AbortBefore {
			return e.remover.startRemoval(tasks, upload, e.Owner.EvictUpload)
		}
		histogram := slots[upload.Bucket]
		_, last := usage.GetSlotBounds(activity.LastWrite, current.ClusterTime)
		histogram.AddSlot(usage.Slot{Last: last, ByteCount: activity.ByteCount})
		slots[upload.Bucket] = histogram
		return nil
	})
	if err == nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.scanned[id] = slots
	}
	return err
}

// getSlots returns the oldest of the scanned slots of a cache in one shard, up to byteCount, which is the present size of its parts.
// An upload that has been completed since the scan would otherwise count twice, and evict too much.
func (e *uploadEvictor) getSlots(id clustermap.ShardID, bucket clustermap.BucketID, byteCount int64) (slots usage.Histogram) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, slot := range e.scanned[id][bucket] {
		if slot.ByteCount = min(slot.ByteCount, byteCount); slot.ByteCount > 0 {
			slots, byteCount = append(slots, slot), byteCount-slot.ByteCount
		}
	}
	return slots
}
