package collector

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/sched"
)

// maxQueuedHitBytes limits the memory of the hits that wait for their refresh.
const maxQueuedHitBytes = 16 << 20

type objectName struct {
	bucket clustermap.BucketID
	key    string
}

// hit is a read of an object in the oldest part of a cache.
type hit struct {
	name    objectName
	version []byte
}

// refresher copies the objects that are still in use out of the oldest part of a cache. A lost hit only costs a later miss.
type refresher struct {
	*environment
	pipeline *pipeline
	wake     sched.Signal

	mutex sync.Mutex
	queue []hit
	// pending has the objects that are queued or being copied, and pendingBytes the size of their hits.
	pending      map[objectName]bool
	pendingBytes int
}

func startRefresher(shared *environment) {
	runtime := shared.Endpoint.Runtime
	r := &refresher{environment: shared, pipeline: newPipeline(runtime), pending: map[objectName]bool{}}
	r.wake = sched.RunPeriodically(shared.ctx, runtime, shared.options.Interval, r.startRefreshes)
	shared.Owner.SetHitListener(r.enqueueHit)
}

func (r *refresher) enqueueHit(bucket clustermap.BucketID, key string, version []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.pending[objectName{bucket, key}]:
	case r.pendingBytes > maxQueuedHitBytes:
		r.counters.droppedHitCount.Add(1)
	default:
		// The clones keep the queue from retaining a memtable or a request's buffer.
		name := objectName{bucket, strings.Clone(key)}
		r.queue, r.pending[name] = append(r.queue, hit{name, bytes.Clone(version)}), true
		r.pendingBytes += len(key) + len(version)
		r.wake.Notify()
	}
}

func (r *refresher) startRefreshes() {
	r.mutex.Lock()
	queue := r.queue
	r.queue = nil
	r.mutex.Unlock()
	for _, queued := range queue {
		entry := &metadatarpc.Entry{Bucket: queued.name.bucket, Key: queued.name.key}
		_, err := entry.Object.UnmarshalMsg(queued.version)
		r.pipeline.startTask(entry.Object.Size, func() {
			if err == nil {
				err = r.refreshObject(entry)
			}
			if err != nil && !errors.Is(err, metadata.ErrEntryChanged) {
				r.recordFailure(slog.LevelInfo, "refreshing a cached object failed", fmt.Errorf("bucket=%d key=%q: %w", entry.Bucket, entry.Key, err))
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			delete(r.pending, queued.name)
			r.pendingBytes -= len(queued.name.key) + len(queued.version)
		})
	}
}

// refreshObject copies first, so that the owner decides against the state after the copy (R20).
func (r *refresher) refreshObject(entry *metadatarpc.Entry) error {
	current := r.Watcher.GetMap()
	if cutoff, _ := clustermap.GetCutoff(current, entry.Bucket, entry.Key); entry.Object.WrittenAt < cutoff {
		r.counters.droppedHitCount.Add(1)
		return nil
	}
	replacement, err := copyPieces(r.RefreshData, entry.Object.Pieces, entry.Object.Size, current.GetVolumeClass(entry.Bucket, entry.Key))
	if err == nil {
		err = r.Owner.Refresh(entry, replacement)
	}
	if err == nil {
		r.counters.refreshedBytes.Add(entry.Object.Size)
	}
	return err
}
