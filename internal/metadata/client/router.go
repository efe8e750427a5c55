// Package client sends requests to the owners of shards, and holds them through handoffs.
//
// A request is sent again only on evidence: its connection failed, its owner answered StatusRetry or
// StatusOverloaded, or the map moved its shard. An owner that answers probes gets one more copy
// after slowResendDelay, and any further one from its hedge budget. A silent owner gets none, and a late reply to any copy is the answer.
package client

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	broadcastFanOut = 64
	// unreachableAfter is how long an owner must be unresponsive before it is reported.
	unreachableAfter = 500 * time.Millisecond
	// shardStateCount is the number of shardStates. Shards beyond it share one.
	shardStateCount = 1024
)

// shardState coordinates the requests that a shard's owner has failed.
type shardState struct {
	// nextTurnTime is the earliest time at which one of them tests the shard again.
	nextTurnTime atomic.Int64
	// recoveryCount counts the answers to held requests.
	recoveryCount atomic.Uint32
}

// Router sends requests to the owners of shards. Every resend of a Write carries the same request ID.
type Router struct {
	endpoint           rpc.Endpoint
	watcher            clustermap.Watcher
	deliveries, groups sync.Pool
	queues             [sched.MaxLoopCount]callQueue
	shards             [shardStateCount]shardState
	heldCount          atomic.Int64
	retryCount         atomic.Uint64
	// longestWait is a time.Duration. Concurrent updates may lose one, and the request repeats it within maxCheckInterval.
	longestWait atomic.Int64
}

// NewRouter returns a Router. watcher must know a map before the first call.
func NewRouter(endpoint rpc.Endpoint, watcher clustermap.Watcher) *Router {
	return &Router{endpoint: endpoint.WithRelays(clustermap.ListRelays(watcher)), watcher: watcher}
}

// GetCounts returns the number of requests being held, and the number of resends so far.
func (r *Router) GetCounts() (heldCount int64, retryCount uint64) {
	return r.heldCount.Load(), r.retryCount.Load()
}

// TakeLongestWait returns the longest time that a request has waited for an answer, as observed since the previous call. It ignores short waits.
func (r *Router) TakeLongestWait() time.Duration { return time.Duration(r.longestWait.Swap(0)) }

func (r *Router) recordWait(duration time.Duration) {
	if duration >= maxCheckInterval && int64(duration) > r.longestWait.Load() {
		r.longestWait.Store(int64(duration))
	}
}

// GetUnreachableOwners returns the owners that do not answer direct probes.
func (r *Router) GetUnreachableOwners() (owners []clustermap.IncarnationID) {
	current := r.watcher.GetMap()
	if current == nil {
		return nil
	}
	for index := range current.Members {
		member := &current.Members[index]
		if health := r.endpoint.GetHealth(member.GetPeer()); !health.IsResponsive() && health.GetFailureDuration() >= unreachableAfter {
			owners = append(owners, member.Incarnation)
		}
	}
	return owners
}

func (r *Router) getShardState(shard clustermap.ShardID) *shardState {
	return &r.shards[shard%shardStateCount]
}

// Call sends request to the owner of shard until it gets a status other than
// StatusRetry and StatusOverloaded. At deadline it returns object.ErrUnavailable.
func (r *Router) Call(shard clustermap.ShardID, request *metadatarpc.Request, deadline time.Duration) (*metadatarpc.Reply, error) {
	return r.deliverRequest(request, deadline, shard)
}

// deliverRequest returns errOwnerChanged once shards no longer have one owner.
func (r *Router) deliverRequest(request *metadatarpc.Request, deadline time.Duration, shards ...clustermap.ShardID) (*metadatarpc.Reply, error) {
	d, _ := r.deliveries.Get().(*delivery)
	if d == nil {
		d = &delivery{router: r, signal: r.endpoint.Runtime.NewSignal()}
	}
	d.request, d.shards, d.deadline, d.failure = request, append(d.shards, shards...), deadline, errNotSent
	reply, err := d.run()
	// The signal of an abandoned attempt, or one that no wait consumed, would wake the next request. That is harmless,
	// but the simulator would then depend on what the pool keeps.
	if d.signal.Wait(0); len(d.attempts) == 0 {
		*d = delivery{router: r, signal: d.signal, shards: d.shards[:0], attempts: d.attempts}
		r.deliveries.Put(d)
	}
	return reply, err
}

// Broadcast covers every shard with one call per owner, and further ones for the shards that are moving. buildRequest receives
// the shards of one call, and may be called concurrently.
func (r *Router) Broadcast(buildRequest func(shards []clustermap.ShardID) *metadatarpc.Request, deadline time.Duration) ([]*metadatarpc.Reply, error) {
	shards := make([]clustermap.ShardID, len(r.watcher.GetMap().Shards))
	for index := range shards {
		shards[index] = clustermap.ShardID(index)
	}
	return r.coverShards(shards, buildRequest, deadline)
}

func (r *Router) coverShards(shards []clustermap.ShardID, buildRequest func([]clustermap.ShardID) *metadatarpc.Request, deadline time.Duration) ([]*metadatarpc.Reply, error) {
	groups := groupShardsByOwner(r.watcher.GetMap(), shards)
	replies := make([][]*metadatarpc.Reply, len(groups))
	err := sched.RunParallel(r.endpoint.Runtime, len(groups), broadcastFanOut, func(index int) error {
		reply, err := r.deliverRequest(buildRequest(groups[index]), deadline, groups[index]...)
		switch {
		case errors.Is(err, errOwnerChanged):
			replies[index], err = r.coverShards(groups[index], buildRequest, deadline)
			return err
		case err == nil && reply.Page != nil && len(reply.Page.OmittedShards) > 0:
			replies[index], err = r.coverShards(reply.Page.OmittedShards, buildRequest, deadline)
		}
		replies[index] = append(replies[index], reply)
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(replies...), nil
}

func groupShardsByOwner(current *clustermap.Map, shards []clustermap.ShardID) [][]clustermap.ShardID {
	var groups [][]clustermap.ShardID
	for _, shard := range shards {
		index := slices.IndexFunc(groups, func(group []clustermap.ShardID) bool {
			return current.Shards[group[0]].Owner == current.Shards[shard].Owner
		})
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], shard)
	}
	return groups
}
