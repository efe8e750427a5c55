package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
	"tenure/internal/platform/sched"
)

const (
	reachabilityInterval = 500 * time.Millisecond
	// isolationDelay is in cluster time, which only a running controller advances.
	isolationDelay = 4 * time.Second
)

var errIsolated = errors.New("the cluster has a controller, and this gateway reaches neither it nor any owner, directly or through a relay")

// Reachability tells a gateway that is cut off from every owner from one that waits for a takeover, as all others do.
type Reachability struct {
	endpoint   rpc.Endpoint
	watcher    clustermap.Watcher
	isIsolated atomic.Bool
	// firstFailed is the map with which the current series of failed checks began, or nil.
	firstFailed *clustermap.Map
}

// StartReachabilityChecks returns a Reachability that is kept current until ctx is canceled.
func (c *Client) StartReachabilityChecks(ctx context.Context) *Reachability {
	r := &Reachability{endpoint: c.endpoint.WithRelays(clustermap.ListRelays(c.watcher)), watcher: c.watcher}
	sched.RunPeriodically(ctx, c.runtime, reachabilityInterval, r.runCheck)
	return r
}

// CheckOwners fails while the gateway can serve no key, although the cluster works.
func (r *Reachability) CheckOwners() error {
	if r.isIsolated.Load() {
		return errIsolated
	}
	return nil
}

func (r *Reachability) runCheck() {
	current := r.watcher.GetMap()
	if current == nil || r.probeOwners(current) {
		r.firstFailed = nil
	} else if r.firstFailed == nil {
		r.firstFailed = current
	}
	r.isIsolated.Store(r.firstFailed != nil && current.ClusterTime >= r.firstFailed.ClusterTime.Add(isolationDelay))
}

// probeOwners returns false if the planner and every owner are known to be unreachable. The heartbeats
// test the planner. Owners are pinged only after that has failed, since an idle gateway knows nothing of them.
func (r *Reachability) probeOwners(current *clustermap.Map) (isAnyReachable bool) {
	planner := current.FindMember(current.GetPlanner())
	if planner == nil || r.endpoint.GetHealth(planner.GetPeer()).IsReachable() {
		return true
	}
	shardCounts := current.CountShards()
	for _, member := range current.Members {
		if shardCounts[member.Incarnation] > 0 {
			controllerrpc.Ping.Send(r.endpoint, member.GetPeer(), pingTimeout, &rpc.Empty{}, func(*rpc.Empty, error) {})
			if r.endpoint.GetHealth(member.GetPeer()).IsReachable() {
				return true
			}
		}
	}
	return false
}
