package controllerrpc

import (
	"errors"
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

// Router sends requests to the controller that the map names, through another member if the link to it is cut.
type Router struct {
	endpoint rpc.Endpoint
	watcher  clustermap.Watcher
}

// NewRouter returns a Router.
func NewRouter(endpoint rpc.Endpoint, watcher clustermap.Watcher) *Router {
	return &Router{endpoint: endpoint.WithRelays(clustermap.ListMemberRelays(watcher)), watcher: watcher}
}

// Call makes one attempt. After a failure it asks the watcher for a newer map.
func (r *Router) Call(request Request, timeout time.Duration) (*Reply, error) {
	current := r.watcher.GetMap()
	if current == nil || current.FindMember(current.Controller) == nil {
		r.watcher.RequestRefresh()
		return nil, fmt.Errorf("%w: no controller is elected", ErrNotController)
	}
	method := Execute
	if request.Status { // Its reply is large.
		method = method.WithLane(rpc.LaneInteractive)
	}
	reply, err := method.Call(r.endpoint, current.FindMember(current.Controller).GetPeer(), timeout, &request)
	isRefusal := errors.Is(err, ErrInvalidRequest) || errors.Is(err, ErrRejected) || errors.Is(err, ErrDeferred) || errors.Is(err, object.ErrUnavailable)
	if err != nil && !isRefusal || err == nil && reply.MapVersion > r.watcher.GetMap().Version {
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
