package controllerrpc

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

// relayPeriod is how long a Router keeps relaying after a direct call has failed.
const relayPeriod = 5 * time.Second

// Router sends requests to the controller that the map names. While direct
// calls fail, it sends them through other members.
type Router struct {
	endpoint   rpc.Endpoint
	watcher    clustermap.Watcher
	failedCall atomic.Pointer[failedCall]
}

type failedCall struct {
	controller clustermap.IncarnationID
	failedAt   time.Duration
}

// NewRouter returns a Router.
func NewRouter(endpoint rpc.Endpoint, watcher clustermap.Watcher) *Router {
	return &Router{endpoint: endpoint, watcher: watcher}
}

// Call makes one attempt. After a failure it asks the watcher for a newer map.
func (r *Router) Call(request Request, timeout time.Duration) (*Reply, error) {
	current := r.watcher.GetMap()
	if current == nil || current.FindMember(current.Controller) == nil {
		r.watcher.RequestRefresh()
		return nil, fmt.Errorf("%w: no controller is elected", ErrNotController)
	}
	runtime, target := r.endpoint.Runtime, current.FindMember(current.Controller)
	failed := r.failedCall.Load()
	if failed != nil && failed.controller == current.Controller && runtime.Now()-failed.failedAt < relayPeriod && len(current.Members) > 1 {
		relay := &current.Members[runtime.Random()%uint64(len(current.Members)-1)]
		if relay == target {
			relay = &current.Members[len(current.Members)-1]
		}
		target, request.Relay, request.Timeout = relay, true, timeout
	}
	reply, err := Execute.Call(r.endpoint, target.GetPeer(), timeout, &request)
	switch {
	case err == nil:
		if reply.MapVersion > r.watcher.GetMap().Version {
			r.watcher.RequestRefresh()
		}
	case errors.Is(err, ErrInvalidRequest) || errors.Is(err, ErrRejected) || errors.Is(err, ErrDeferred) || errors.Is(err, object.ErrUnavailable): // The controller answered.
	case request.Relay:
		r.failedCall.Store(nil)
		r.watcher.RequestRefresh()
	default:
		r.failedCall.Store(&failedCall{controller: current.Controller, failedAt: runtime.Now()})
		r.watcher.RequestRefresh()
	}
	return reply, err
}

// HandleAnnouncements makes watcher follow the Announce calls that endpoint receives.
func HandleAnnouncements(endpoint rpc.Endpoint, watcher clustermap.Watcher) {
	Announce.Handle(endpoint, func(announcement *Announcement) (*rpc.Empty, error) {
		if current := watcher.GetMap(); current != nil && current.Version >= announcement.MapVersion {
			return &rpc.Empty{}, nil
		}
		_, err := watcher.Refresh()
		return &rpc.Empty{}, err
	})
}
