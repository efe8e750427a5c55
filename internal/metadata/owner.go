package metadata

import (
	"context"
	"sync/atomic"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
	"tenure/internal/platform/sched"
)

// These bound the goroutines that requests make runnable. A loop that has lost its processor queues behind all of them.
const (
	computationConcurrency = 4
	// pageReadConcurrency is higher, since a page read spends most of its time waiting for the backend.
	pageReadConcurrency = 8
	// largeUploadConcurrency also bounds memory: the decision on an upload of 10,000 parts holds about 8 MB.
	largeUploadConcurrency = 4
)

// owner is one incarnation: a commit log and the shards that maps have assigned to it.
type owner struct {
	Dependencies
	*serverState
	incarnation clustermap.IncarnationID
	log         *commitlog.Log
	// ctx ends when the incarnation is fenced.
	ctx context.Context
	// shards is indexed by ShardID. Only applyMap stores to it.
	shards    []atomic.Pointer[shard]
	queues    *queueBudget
	patches   patchQueues
	documents *documentCache
	hotBodies hotBodies
	reads     [sched.MaxLoopCount]readQueue
	// computationSlots is held while patches are applied, pageSlots while a page is read, and preloadSlot while a shard's filters are.
	computationSlots, pageSlots, preloadSlot *sched.Semaphore
	// largeUploadSlots is held from the read of over maxSmallUploadPartCount parts until the decision on them.
	largeUploadSlots *sched.Semaphore
	// releaseSlots has a slot for each shard. The first flush of a release holds one, and its last flushes on a saturated backend hold all.
	releaseSlots *sched.Semaphore
	// freeListingBytes is the unused part of Options.ListingBytes.
	freeListingBytes atomic.Int64
	// flushedBytes is the size that the log had before the oldest decision that a takeover would replay.
	flushedBytes atomic.Uint64
	// flushCredits, if positive, is the number of writes that may exceed the limit on the unflushed log.
	flushCredits atomic.Int64
	// hasRefusedWrite is set if that limit has refused a write since flushCredits were last granted.
	hasRefusedWrite atomic.Bool
}

func startOwner(ctx context.Context, dependencies Dependencies, state *serverState, incarnation clustermap.IncarnationID) *owner {
	runtime, shardCount := dependencies.Endpoint.Runtime, len(dependencies.Watcher.GetMap().Shards)
	log := commitlog.Start(ctx, runtime, dependencies.Backend, incarnation, state.options.Log, dependencies.Logger)
	started := &owner{
		Dependencies: dependencies, serverState: state, incarnation: incarnation, log: log, ctx: log.GetContext(),
		shards: make([]atomic.Pointer[shard], shardCount), queues: newQueueBudget(state.options.QueueBytes, shardCount),
		patches: patchQueues{waiting: map[patchTarget][]*inboundCall{}}, documents: newDocumentCache(runtime, state.options.DocumentBytes),
		computationSlots: sched.NewSemaphore(runtime, computationConcurrency), pageSlots: sched.NewSemaphore(runtime, pageReadConcurrency),
		preloadSlot: sched.NewSemaphore(runtime, 1), releaseSlots: sched.NewSemaphore(runtime, int64(shardCount)),
		largeUploadSlots: sched.NewSemaphore(runtime, largeUploadConcurrency),
	}
	started.freeListingBytes.Store(state.options.ListingBytes)
	started.startMaintenance()
	dependencies.Logger.Info("joined the cluster", "incarnation", incarnation)
	return started
}

// stop ends the incarnation. Waiting requests are answered with an unknown outcome.
func (o *owner) stop() {
	o.log.Stop()
	for id := range o.shards {
		if held := o.shards[id].Load(); held != nil {
			held.closeIndex()
			held.resumeParkedCalls(0)
		}
	}
}

// applyMap starts the opens and releases that current asks for. It returns
// false if a shard was taken away without a release, which means a seal (R8), or if a loss was accepted (R32).
func (o *owner) applyMap(current *clustermap.Map) bool {
	if member := current.FindMember(o.incarnation); member != nil && member.PrecedesLoss {
		return false
	}
	var opening []*shard
	for id, assignment := range current.Shards {
		held := o.shards[id].Load()
		if held != nil && (assignment.Owner != o.incarnation || assignment.Epoch != held.epoch) {
			if held.getState() != stateReleased {
				return false
			}
			o.log.RemoveCheckpoint(held.id)
			o.shards[id].Store(nil)
			held.resumeParkedCalls(0)
			held = nil
		}
		if assignment.Owner != o.incarnation {
			continue
		}
		if held == nil {
			held = newShard(o, clustermap.ShardID(id), assignment.Epoch)
			o.shards[id].Store(held)
		}
		held.expireParkedCalls()
		// busy is read first, since an open or a release changes the state before it clears busy.
		if held.busy.Load() {
			continue
		}
		if state := held.getState(); state == stateOpening {
			held.busy.Store(true)
			opening = append(opening, held)
		} else if assignment.Releasing && state != stateReleased {
			held.busy.Store(true)
			o.Endpoint.Runtime.Go(func() { o.finishTransition(held, held.release()) })
		}
	}
	o.openShards(current, opening)
	return true
}

// finishTransition ends an open or a release. applyMap repeats one that failed.
func (o *owner) finishTransition(target *shard, err error) {
	target.busy.Store(false)
	if err == nil {
		o.notifyReportListener()
		if target.getState() == stateServing {
			target.resumeParkedCalls(0)
		}
	} else if o.ctx.Err() == nil {
		o.logFailure("opening or releasing a shard failed", err)
	}
}

func (o *owner) findShard(id clustermap.ShardID) *shard {
	if int(id) >= len(o.shards) {
		return nil
	}
	return o.shards[id].Load()
}

func (o *owner) findShardByHash(keyHash uint64) *shard {
	return o.findShard(clustermap.ShardID(keyHash % uint64(len(o.shards))))
}

func (o *owner) listServingShards() []*shard {
	var serving []*shard
	for id := range o.shards {
		if held := o.shards[id].Load(); held != nil && held.getState() == stateServing {
			serving = append(serving, held)
		}
	}
	return serving
}

func (o *owner) getReport() clustermap.OwnerReport {
	report := clustermap.OwnerReport{Incarnation: o.incarnation, MapVersion: o.Watcher.GetMap().Version}
	for id := range o.shards {
		held := o.shards[id].Load()
		if held == nil {
			continue
		}
		held.mutex.Lock()
		state, checkpoint := held.state, clustermap.Checkpoint{Shard: held.id, Epoch: held.epoch, Manifest: held.manifest}
		held.mutex.Unlock()
		if state == stateReleased {
			report.Released = append(report.Released, checkpoint)
		} else if state != stateOpening {
			report.Opened = append(report.Opened, checkpoint)
			if held.needsSealedLogs.Load() {
				report.Unflushed = append(report.Unflushed, held.id)
			}
		}
	}
	return report
}

func (o *owner) getBackendSpaceLevel() backend.SpaceLevel {
	if o.BackendHints.GetSpaceLevel == nil {
		return backend.SpaceSufficient
	}
	return o.BackendHints.GetSpaceLevel()
}
