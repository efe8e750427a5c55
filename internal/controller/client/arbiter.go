package client

import (
	"context"
	"sync"
	"time"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// arbiter answers controllerrpc.ProbeNode on a storage server.
type arbiter struct {
	endpoint    rpc.Endpoint
	watcher     clustermap.Watcher
	pingTimeout time.Duration

	mutex sync.Mutex
	// waiters has the responders for each pending ping. Every member may ask about an overloaded controller, so they share one.
	waiters map[rpc.Peer][]func(*rpc.Empty, error)
	// gatewayPingedAt is when the latest controllerrpc.PingArbiter call arrived, or 0.
	gatewayPingedAt time.Duration
}

// runArbiterPings pings the first half of the arbiters, which intersects every majority, once per gateway heartbeat interval until ctx is canceled.
func (c *Client) runArbiterPings(ctx context.Context) {
	relaying := c.endpoint.WithRelays(clustermap.ListRelays(c.watcher))
	isReachable := func(peer rpc.Peer) bool { return relaying.GetHealth(peer).IsReachable() }
	for ctx.Err() == nil {
		if current := c.watcher.GetMap(); current != nil {
			arbiters := controllerrpc.SelectArbiters(current, isReachable)
			for _, node := range arbiters[:(len(arbiters)+1)/2] {
				controllerrpc.PingArbiter.Send(relaying, node.GetPeer(), c.options.AttemptTimeout, &rpc.Empty{}, func(*rpc.Empty, error) {})
			}
		}
		c.runtime.Sleep(controllerrpc.HeartbeatInterval)
	}
}

func (c *Client) serveArbitration() {
	a := &arbiter{endpoint: c.endpoint, watcher: c.watcher, pingTimeout: c.options.AttemptTimeout, waiters: map[rpc.Peer][]func(*rpc.Empty, error){}}
	controllerrpc.ProbeNode.HandleInline(c.endpoint, a.handleProbeNode)
	controllerrpc.PingArbiter.HandleInline(c.endpoint, a.handleGatewayPing)
}

func (a *arbiter) handleGatewayPing(_ *rpc.Empty, respond func(*rpc.Empty, error)) {
	a.mutex.Lock()
	a.gatewayPingedAt = a.endpoint.Runtime.Now()
	a.mutex.Unlock()
	respond(&rpc.Empty{}, nil)
}

// hasGateway reports whether a gateway's ping has arrived while peer was failing. An earlier one may predate the partition.
// A large cluster's gateways ping less often than the failed ping that began at startedAt lasts, so peer's earlier failures count too.
func (a *arbiter) hasGateway(peer rpc.Peer, startedAt time.Duration) bool {
	failingSince := startedAt
	if a.watcher.GetMap() != nil {
		maxPingAge := min(a.endpoint.GetHealth(peer).GetFailureDuration(), 2*controllerrpc.HeartbeatInterval)
		failingSince = min(startedAt, a.endpoint.Runtime.Now()-maxPingAge)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.gatewayPingedAt > failingSince
}

func (a *arbiter) handleProbeNode(node *clustermap.Node, respond func(*rpc.Empty, error)) {
	peer := node.GetPeer()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.waiters[peer] = append(a.waiters[peer], respond); len(a.waiters[peer]) == 1 {
		startedAt := a.endpoint.Runtime.Now()
		controllerrpc.Ping.Send(a.endpoint, peer, a.pingTimeout, &rpc.Empty{}, func(_ *rpc.Empty, err error) { a.finishPing(peer, startedAt, err) })
	}
}

func (a *arbiter) finishPing(peer rpc.Peer, startedAt time.Duration, err error) {
	// A peer whose replies are only late stays responsive.
	if err != nil && !a.endpoint.GetHealth(peer).IsResponsive() {
		err = controllerrpc.ErrNodeUnreachable
		if !a.hasGateway(peer, startedAt) {
			err = controllerrpc.ErrNodeAndGatewaysUnreachable
		}
	}
	a.mutex.Lock()
	waiters := a.waiters[peer]
	delete(a.waiters, peer)
	a.mutex.Unlock()
	for _, respond := range waiters {
		respond(&rpc.Empty{}, err)
	}
}
