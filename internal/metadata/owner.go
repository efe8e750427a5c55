package metadata

import (
	"context"
	"sync/atomic"

	"tenure/internal/backend"
	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/commitlog"
)

// unflushedLimitFactor is the multiple of FlushBytes at which writes are refused until a flush succeeds.
const unflushedLimitFactor = 8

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
	patches   *patchQueues
	hotBodies hotBodies
	// blockedCount counts the requests that wait for backend reads or for a map.
	blockedCount atomic.Int64
	// unflushedBytes is the size of the log that a takeover would replay.
	unflushedBytes atomic.Uint64
}

func startOwner(ctx context.Context, dependencies Dependencies, state *serverState, incarnation clustermap.IncarnationID) *owner {
	log := commitlog.Start(ctx, dependencies.Endpoint.Runtime, dependencies.Backend, incarnation, state.options.Log, dependencies.Logger)
	started := &owner{
		Dependencies: dependencies, serverState: state, incarnation: incarnation, log: log, ctx: log.GetContext(),
		shards:  make([]atomic.Pointer[shard], len(dependencies.Watcher.GetMap().Shards)),
		patches: newPatchQueues(dependencies.Endpoint.Runtime, state.options.Patch),
	}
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
// false if a shard was taken away without a release, which means a seal (R8).
func (o *owner) applyMap(current *clustermap.Map) bool {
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
		held.resumeParkedCalls(maxParkingTime)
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

func (o *owner) isOverloaded(isWrite bool) bool {
	return o.blockedCount.Load() > o.options.MaxBlockedRequests || o.log.IsOverloaded() ||
		isWrite && o.unflushedBytes.Load() > unflushedLimitFactor*o.options.FlushBytes
}

// readViews passes read one snapshot of each shard, and returns nil once what it saw may be reported (R5).
func (o *owner) readViews(shards []clustermap.ShardID, read func([]shardView) error) error {
	views := make([]shardView, len(shards))
	var sequence uint64
	for position, id := range shards {
		target := o.findShard(id)
		if target == nil {
			return errNotServing
		}
		view, err := target.takeView()
		if err != nil {
			return err
		}
		defer view.snapshot.Close()
		views[position], sequence = view, max(sequence, view.sequence)
	}
	if err := read(views); err != nil {
		return err
	}
	return o.log.WaitForCommit(sequence)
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
