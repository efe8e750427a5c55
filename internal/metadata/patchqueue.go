package metadata

import (
	"slices"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/sched"
)

// See journal/patches.md.
const (
	// maxGroupSize limits the patches of one log record, and so the time for which they hold their shard's mutex.
	maxGroupSize = 1024
	// keyBytesPerSecond limits the rate at which one key's bodies are stored, since all but the last become garbage.
	keyBytesPerSecond = 32 << 20
)

// patchTarget names a key within one epoch of its shard.
type patchTarget struct {
	shard  *shard
	bucket clustermap.BucketID
	key    string
}

// patchQueues holds an owner's waiting patches. Its mutex is never held together with another.
type patchQueues struct {
	mutex sync.Mutex
	// waiting has an element for each key whose goroutine is running.
	waiting map[patchTarget][]*inboundCall
}

// dispatchPatch runs on an event loop, so it leaves all parsing to the key's goroutine.
func (c *inboundCall) dispatchPatch(target *shard) {
	if !c.reserveMemory() {
		c.owner.counters.overloaded.Add(1)
		c.finishWithOutcome(metadatarpc.Outcome{Status: metadatarpc.StatusPatchQueueFull}, nil)
		return
	}
	name, queues := patchTarget{shard: target, bucket: c.request.Bucket, key: c.request.Key}, &c.owner.patches
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	waiting, isRunning := queues.waiting[name]
	if queues.waiting[name] = append(waiting, c); !isRunning {
		c.owner.Endpoint.Runtime.Go(name.submitGroups)
	}
}

// takeCalls returns the next group's calls. If there are none, it removes the key's queue.
func (q *patchQueues) takeCalls(target patchTarget) []*inboundCall {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting := q.waiting[target]
	if len(waiting) == 0 {
		delete(q.waiting, target)
		return nil
	}
	count := min(len(waiting), maxGroupSize)
	q.waiting[target] = append([]*inboundCall(nil), waiting[count:]...)
	return waiting[:count]
}

// submitGroups submits the key's patches, a patchGroup at a time. It does not wait for a group's commit: the log orders the next group after it.
func (p patchTarget) submitGroups() {
	o := p.shard.owner
	runtime, keyHash := o.Endpoint.Runtime, clustermap.HashKey(p.bucket, p.key)
	for calls := o.patches.takeCalls(p); len(calls) > 0; calls = o.patches.takeCalls(p) {
		if calls = slices.DeleteFunc(calls, (*inboundCall).dropIfExpired); len(calls) == 0 {
			continue
		}
		document := o.documents.takeDocument(p)
		group, startedAt := newPatchGroup(p, document, calls), runtime.Now()
		p.shard.submit(keyHash, group)
		group.decided.Wait(sched.Forever)
		o.documents.putDocument(document)
		interval := time.Duration(group.storedBytes * int64(time.Second) / keyBytesPerSecond)
		if delay := startedAt + interval - runtime.Now(); delay > 0 {
			runtime.Sleep(delay)
		}
	}
}
