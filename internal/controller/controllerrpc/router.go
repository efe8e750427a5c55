package controllerrpc

import (
	"errors"
	"fmt"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/object"
	"tenure/internal/platform/rpc"
)

// checkInterval is how often a pending call looks at the recipient's health and at the map. It exceeds the time after which a peer is silent.
const checkInterval = 750 * time.Millisecond

// Router sends requests to the controller or the planner that the map names, through a relay if the link to it is cut.
type Router struct {
	endpoint rpc.Endpoint
	watcher  clustermap.Watcher
}

// NewRouter returns a Router.
func NewRouter(endpoint rpc.Endpoint, watcher clustermap.Watcher) *Router {
	return &Router{endpoint: endpoint.WithRelays(clustermap.ListRelays(watcher)), watcher: watcher}
}

// Call makes one attempt, which ends before timeout if the recipient falls silent or is replaced. After a failure it asks the watcher for a newer map.
func (r *Router) Call(request Request, timeout time.Duration) (*Reply, error) {
	current := r.watcher.GetMap()
	if current == nil {
		r.watcher.RequestRefresh()
		return nil, errors.New("the cluster map, which names it, could not be read from the backend")
	}
	recipient := current.FindMember(request.selectRecipient(current))
	if recipient == nil {
		r.watcher.RequestRefresh()
		return nil, fmt.Errorf("%w: no controller is elected", ErrNotController)
	}
	request.Recipient = recipient.Incarnation
	reply, err := r.callMember(recipient, &request, timeout)
	isRefusal := errors.Is(err, ErrInvalidRequest) || errors.Is(err, ErrRejected) || errors.Is(err, ErrDeferred) || errors.Is(err, object.ErrUnavailable)
	if err == nil {
		r.watcher.WaitForVersion(reply.MapVersion, 0) // A map that is known to exist is read without delay.
	} else if !isRefusal {
		r.watcher.RequestRefresh()
	}
	return reply, err
}

func (r *Request) selectRecipient(current *clustermap.Map) clustermap.IncarnationID {
	if r.IsForPlanner() {
		return current.GetPlanner()
	}
	return current.Controller
}

// callMember waits for a recipient that is only slow. A second copy of request would add to its load, and take as long.
func (r *Router) callMember(recipient *clustermap.Member, request *Request, timeout time.Duration) (*Reply, error) {
	method, health := Execute, r.endpoint.GetHealth(recipient.GetPeer())
	if request.Status || request.OwnershipStatus || request.Plan != nil { // These messages may be large.
		method = method.WithLane(rpc.LaneInteractive)
	}
	return method.CallWhile(r.endpoint, recipient.GetPeer(), timeout, request, checkInterval, func() bool {
		return health.IsReachable() && request.selectRecipient(r.watcher.GetMap()) == recipient.Incarnation
	})
}

// ServeNode answers the GetNode calls that endpoint receives.
func ServeNode(endpoint rpc.Endpoint, node clustermap.Node) {
	GetNode.HandleInline(endpoint, func(_ *rpc.Empty, respond func(*clustermap.Node, error)) { respond(&node, nil) })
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
