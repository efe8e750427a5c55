package metadata

import (
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/sched"
)

// queuedPatchOverheadBytes estimates the memory of a queued patch besides its text.
const queuedPatchOverheadBytes = 1 << 10

// PatchOptions tunes how an owner applies patches. See journal/patches.md.
type PatchOptions struct {
	// MaxGroupSize limits the patches of one log record, and so the time for which they hold their shard's mutex.
	MaxGroupSize int
	// MaxKeyQueueLength and MaxKeyQueueBytes limit the patches that wait for one key, and MaxQueueBytes those of all keys.
	MaxKeyQueueLength int
	MaxKeyQueueBytes  int64
	MaxQueueBytes     int64
	// MaxKeyCount limits the keys that have a patchWorker.
	MaxKeyCount int
	// MaxDocumentBytes limits the memory of parsed documents.
	MaxDocumentBytes int64
	// KeyBytesPerSecond limits the rate at which one key's bodies are stored, since all but the last become garbage.
	KeyBytesPerSecond int64
	// IdleTimeout is how long a document stays in memory after its last patch.
	IdleTimeout time.Duration
}

func getDefaultPatchOptions() PatchOptions {
	return PatchOptions{
		MaxGroupSize: 1024, MaxKeyQueueLength: 8192, MaxKeyQueueBytes: 32 << 20, MaxQueueBytes: 128 << 20,
		MaxKeyCount: 16384, MaxDocumentBytes: 512 << 20, KeyBytesPerSecond: 32 << 20, IdleTimeout: 5 * time.Second,
	}
}

// patchTarget names a key within one epoch of its shard.
type patchTarget struct {
	shard  *shard
	bucket clustermap.BucketID
	key    string
}

// patchQueues holds an owner's waiting patches. Its mutex is never held together with another.
type patchQueues struct {
	runtime sched.Runtime
	options PatchOptions
	// documentBytes is the sum of cachedDocument.memoryBytes.
	documentBytes atomic.Int64

	mutex       sync.Mutex
	workers     map[patchTarget]*patchWorker
	queuedBytes int64
}

// patchWorker is the goroutine that submits one key's patches, a patchGroup at a time.
type patchWorker struct {
	patchTarget
	queues *patchQueues
	wake   sched.Signal
	// patchQueues.mutex protects waiting and waitingBytes.
	waiting      []*inboundCall
	waitingBytes int64
	// document belongs to the current group until that is decided, and then to the worker.
	document cachedDocument
}

func newPatchQueues(runtime sched.Runtime, options PatchOptions) *patchQueues {
	return &patchQueues{runtime: runtime, options: options, workers: map[patchTarget]*patchWorker{}}
}

func getQueuedBytes(call *inboundCall) int64 {
	return int64(len(call.request.Write.Details.Patch)) + queuedPatchOverheadBytes
}

// enqueuePatch never blocks. It returns false if a queue is full.
func (q *patchQueues) enqueuePatch(target *shard, call *inboundCall) bool {
	name, size := patchTarget{shard: target, bucket: call.request.Bucket, key: call.request.Key}, getQueuedBytes(call)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	worker := q.workers[name]
	switch {
	case q.queuedBytes+size > q.options.MaxQueueBytes, worker == nil && len(q.workers) >= q.options.MaxKeyCount:
		return false
	case worker == nil:
		worker = &patchWorker{patchTarget: name, queues: q, wake: q.runtime.NewSignal(), document: cachedDocument{totalBytes: &q.documentBytes}}
		q.workers[name] = worker
		q.runtime.Go(worker.run)
	case len(worker.waiting) >= q.options.MaxKeyQueueLength || worker.waitingBytes+size > q.options.MaxKeyQueueBytes:
		return false
	case len(worker.waiting) == 0:
		worker.wake.Notify()
	}
	worker.waiting = append(worker.waiting, call)
	worker.waitingBytes += size
	q.queuedBytes += size
	return true
}

// run does not wait for a group's commit: the log orders the next group after it.
func (w *patchWorker) run() {
	defer w.document.drop()
	runtime, keyHash := w.queues.runtime, clustermap.HashKey(w.bucket, w.key)
	for calls := w.waitForCalls(); len(calls) > 0; calls = w.waitForCalls() {
		group, startedAt := newPatchGroup(w.patchTarget, &w.document, calls), runtime.Now()
		w.shard.submit(keyHash, submission{decide: group.decide, finish: group.finish})
		group.decided.Wait(sched.Forever)
		interval := time.Duration(group.storedBytes * int64(time.Second) / w.queues.options.KeyBytesPerSecond)
		if delay := startedAt + interval - runtime.Now(); delay > 0 {
			runtime.Sleep(delay)
		}
	}
}

// waitForCalls returns the next group's calls, or nil once it has removed the idle worker from its queues.
func (w *patchWorker) waitForCalls() []*inboundCall {
	for mayWait := true; ; mayWait = w.wake.Wait(w.queues.options.IdleTimeout) {
		if calls, isRemoved := w.takeCalls(mayWait); len(calls) > 0 || isRemoved {
			return calls
		}
	}
}

func (w *patchWorker) takeCalls(mayWait bool) (calls []*inboundCall, isRemoved bool) {
	q := w.queues
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// Idle workers keep at most half of each limit, so that they never exclude a busy key.
	isNearLimit := 2*len(q.workers) > q.options.MaxKeyCount || 2*q.documentBytes.Load() > q.options.MaxDocumentBytes
	if len(w.waiting) == 0 && (!mayWait || isNearLimit) {
		delete(q.workers, w.patchTarget)
		return nil, true
	}
	count := min(len(w.waiting), q.options.MaxGroupSize)
	calls, w.waiting = w.waiting[:count:count], append([]*inboundCall(nil), w.waiting[count:]...)
	for _, call := range calls {
		w.waitingBytes -= getQueuedBytes(call)
		q.queuedBytes -= getQueuedBytes(call)
	}
	return calls, false
}

// dispatchPatch runs on the event loop, so it leaves all parsing to the key's worker.
func (c *inboundCall) dispatchPatch(target *shard) {
	if !c.owner.patches.enqueuePatch(target, c) {
		c.owner.counters.overloaded.Add(1)
		c.finishWithOutcome(metadatarpc.Outcome{Status: metadatarpc.StatusPatchQueueFull}, nil)
	}
}
