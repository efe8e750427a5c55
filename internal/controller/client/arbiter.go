package client

import (
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// arbiter answers controllerrpc.ProbeNode on a storage server.
type arbiter struct {
	endpoint    rpc.Endpoint
	pingTimeout time.Duration

	mutex sync.Mutex
	// waiters has the responders for each pending ping. Every member may ask about an overloaded controller, so they share one.
	waiters map[rpc.Peer][]func(*rpc.Empty, error)
}

func (c *Client) serveArbitration() {
	a := &arbiter{endpoint: c.endpoint, pingTimeout: c.options.AttemptTimeout, waiters: map[rpc.Peer][]func(*rpc.Empty, error){}}
	controllerrpc.ProbeNode.HandleInline(c.endpoint, a.handleProbeNode)
}

func (a *arbiter) handleProbeNode(node *clustermap.Node, respond func(*rpc.Empty, error)) {
	peer := node.GetPeer()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.waiters[peer] = append(a.waiters[peer], respond); len(a.waiters[peer]) == 1 {
		controllerrpc.Ping.Send(a.endpoint, peer, a.pingTimeout, &rpc.Empty{}, func(_ *rpc.Empty, err error) { a.finishPing(peer, err) })
	}
}

func (a *arbiter) finishPing(peer rpc.Peer, err error) {
	// A peer whose replies are only late stays responsive.
	if err != nil && !a.endpoint.GetHealth(peer).IsResponsive() {
		err = controllerrpc.ErrNodeUnreachable
	}
	a.mutex.Lock()
	waiters := a.waiters[peer]
	delete(a.waiters, peer)
	a.mutex.Unlock()
	for _, respond := range waiters {
		respond(&rpc.Empty{}, err)
	}
}
