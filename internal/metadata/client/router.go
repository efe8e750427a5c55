// Package client sends requests to the owners of shards, and resends them through handoffs.
package client

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/metadata/metadatarpc"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	// firstAttemptTimeout is enforced by the transport, so the common case needs no timer.
	firstAttemptTimeout = 400 * time.Millisecond
	mapPollInterval     = 50 * time.Millisecond
	minRetryDelay       = 4 * time.Millisecond
	maxRetryDelay       = 64 * time.Millisecond
	maxHeldRequests     = 16384
	relayCount          = 2
	broadcastFanOut     = 64
	// Each request that waits beyond unpacedRequestCount adds resendInterval to the delay of a resend, up to
	// maxPacedDelay. Otherwise the resends of a backlog use all of the owners' time, and it never clears.
	unpacedRequestCount = 64
	resendInterval      = time.Millisecond
	maxPacedDelay       = 500 * time.Millisecond
	// maxRelayedRequests bounds the calls in progress that use relays, since each triples an owner's work.
	maxRelayedRequests = 128
)

var (
	errNoOwner      = errors.New("the shard has no owner")
	errOwnerChanged = errors.New("the shard moved during the call")
	errNotServing   = errors.New("the owner is not serving the shard, or is overloaded")
)

// Router sends requests to the owners of shards, and holds them through
// handoffs. Every resend of a Write carries the same request ID.
type Router struct {
	endpoint     rpc.Endpoint
	watcher      clustermap.Watcher
	reachability reachability
	heldCount    atomic.Int64
	relayedCount atomic.Int64
	retryCount   atomic.Uint64
}

// NewRouter returns a Router. watcher must know a map before the first call.
func NewRouter(endpoint rpc.Endpoint, watcher clustermap.Watcher) *Router {
	return &Router{endpoint: endpoint, watcher: watcher, reachability: reachability{runtime: endpoint.Runtime}}
}

// GetCounts returns the number of requests being held, and the number of resends so far.
func (r *Router) GetCounts() (heldCount int64, retryCount uint64) {
	return r.heldCount.Load(), r.retryCount.Load()
}

// GetUnreachableOwners returns the owners whose direct calls keep failing.
func (r *Router) GetUnreachableOwners() []clustermap.IncarnationID {
	return r.reachability.listUnreachable()
}

// Call sends request to the owner of shard until it gets a status other than
// StatusRetry and StatusOverloaded. At deadline it returns object.ErrUnavailable.
func (r *Router) Call(shard clustermap.ShardID, request *metadatarpc.Request, deadline time.Duration) (reply *metadatarpc.Reply, err error) {
	err = r.retryUntil(deadline, func(first bool) (err error) {
		if err = request.Permit.Resume(deadline); err != nil {
			return err
		}
		if reply, err = r.callOwner(shard, request, first); err != nil {
			request.Permit.Suspend()
		}
		return err
	})
	return reply, err
}

// Broadcast covers every shard with one call per owner. buildRequest receives
// the shards of one call, and may be called concurrently.
func (r *Router) Broadcast(buildRequest func(shards []clustermap.ShardID) *metadatarpc.Request, deadline time.Duration) ([]*metadatarpc.Reply, error) {
	var replies []*metadatarpc.Reply
	answered := make([]bool, len(r.watcher.GetMap().Shards))
	err := r.retryUntil(deadline, func(first bool) error {
		groups := groupShardsByOwner(r.watcher.GetMap(), answered)
		groupReplies := make([]*metadatarpc.Reply, len(groups))
		err := sched.RunParallel(r.endpoint.Runtime, len(groups), broadcastFanOut, func(index int) (err error) {
			groupReplies[index], err = r.callOwner(groups[index][0], buildRequest(groups[index]), first)
			return err
		})
		for index, reply := range groupReplies {
			if reply != nil {
				replies = append(replies, reply)
				for _, shard := range groups[index] {
					answered[shard] = true
				}
			}
		}
		return err
	})
	return replies, err
}

func groupShardsByOwner(current *clustermap.Map, excluded []bool) [][]clustermap.ShardID {
	var groups [][]clustermap.ShardID
	for shard, assignment := range current.Shards {
		if excluded[shard] {
			continue
		}
		index := slices.IndexFunc(groups, func(group []clustermap.ShardID) bool { return current.Shards[group[0]].Owner == assignment.Owner })
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], clustermap.ShardID(shard))
	}
	return groups
}

func (r *Router) retryUntil(deadline time.Duration, attempt func(first bool) error) error {
	err := attempt(true)
	if err == nil {
		return nil
	}
	defer r.heldCount.Add(-1)
	if r.heldCount.Add(1) > maxHeldRequests {
		return fmt.Errorf("%w: %d requests already wait for owners: %w", object.ErrUnavailable, maxHeldRequests, err)
	}
	runtime := r.endpoint.Runtime
	for delay := minRetryDelay; err != nil; delay = min(2*delay, maxRetryDelay) {
		if errors.Is(err, object.ErrClientGone) {
			return err
		}
		if runtime.Now() >= deadline {
			return fmt.Errorf("%w: %w", object.ErrUnavailable, err)
		}
		r.watcher.RequestRefresh()
		pacedDelay := max(delay, min(time.Duration(r.heldCount.Load()-unpacedRequestCount)*resendInterval, maxPacedDelay, deadline-runtime.Now()))
		runtime.Sleep(pacedDelay/2 + time.Duration(runtime.Random()%uint64(pacedDelay/2)))
		r.retryCount.Add(1)
		err = attempt(false)
	}
	return nil
}

// callOwner makes one attempt. It returns an error if the request should be sent again.
func (r *Router) callOwner(shard clustermap.ShardID, request *metadatarpc.Request, first bool) (reply *metadatarpc.Reply, err error) {
	if !first {
		if err := object.CheckClient(request.Client); err != nil {
			return nil, err
		}
	}
	current := r.watcher.GetMap()
	owner := current.FindMember(current.Shards[shard].Owner)
	if owner == nil {
		return nil, errNoOwner
	}
	request.MapVersion = current.Version
	if first && !r.reachability.isFailing(owner.Incarnation) {
		request.Timeout = firstAttemptTimeout
		reply, err = selectMethod(request).Call(r.endpoint, owner.GetPeer(), firstAttemptTimeout, request)
		r.reachability.recordResult(owner.Incarnation, err)
	} else {
		request.Timeout = metadatarpc.LaterAttemptTimeout
		reply, err = r.callWhileOwner(current, owner, shard, request)
	}
	if err != nil {
		return nil, err
	}
	if reply.Status == metadatarpc.StatusOverloaded {
		request.Permit.ReportOverload()
	}
	if reply.Status == metadatarpc.StatusRetry || reply.Status == metadatarpc.StatusOverloaded {
		return nil, errNotServing
	}
	return reply, nil
}

func selectMethod(request *metadatarpc.Request) rpc.Method[metadatarpc.Request, metadatarpc.Reply] {
	if request.Write == nil && request.Lookup == nil {
		return metadatarpc.Execute.WithLane(rpc.LaneData)
	}
	return metadatarpc.Execute
}

// callWhileOwner sends request to owner, and through other members as well if
// direct calls fail. It stops waiting once a map moves shard.
func (r *Router) callWhileOwner(current *clustermap.Map, owner *clustermap.Member, shard clustermap.ShardID, request *metadatarpc.Request) (*metadatarpc.Reply, error) {
	relays := r.selectRelays(current, owner)
	if len(relays) > 0 {
		defer r.relayedCount.Add(-1)
		if r.relayedCount.Add(1) > maxRelayedRequests {
			relays = nil
		}
	}
	attempt := rpc.NewRace[metadatarpc.Reply](r.endpoint.Runtime, 1+len(relays))
	for _, relay := range relays {
		metadatarpc.Relay.Send(r.endpoint, relay.GetPeer(), metadatarpc.LaterAttemptTimeout, &metadatarpc.RelayRequest{Owner: owner.Incarnation, Request: *request}, attempt.ReceiveReply)
	}
	selectMethod(request).Send(r.endpoint, owner.GetPeer(), metadatarpc.LaterAttemptTimeout, request, func(reply *metadatarpc.Reply, err error) {
		r.reachability.recordResult(owner.Incarnation, err)
		attempt.ReceiveReply(reply, err)
	})
	for !attempt.Done.Wait(mapPollInterval) {
		r.watcher.RequestRefresh()
		if r.watcher.GetMap().Shards[shard].Owner != owner.Incarnation {
			return nil, errOwnerChanged
		}
	}
	return attempt.Reply, attempt.Err
}

// selectRelays returns the members to relay through, if direct calls to owner
// fail. There are two, so that one that is dead or shares the fault costs no timeout.
func (r *Router) selectRelays(current *clustermap.Map, owner *clustermap.Member) (relays []*clustermap.Member) {
	if !r.reachability.needsRelay(owner.Incarnation) {
		return nil
	}
	start := int(r.endpoint.Runtime.Random() % uint64(len(current.Members)))
	for offset := range current.Members {
		member := &current.Members[(start+offset)%len(current.Members)]
		if len(relays) < relayCount && member != owner && !r.reachability.isFailing(member.Incarnation) {
			relays = append(relays, member)
		}
	}
	return relays
}
