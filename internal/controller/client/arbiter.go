package client

import (
	"context"
	"slices"
	"sync/atomic"

	"tenure/internal/cluster/clustermap"
	"tenure/internal/controller/controllerrpc"
	"tenure/internal/platform/rpc"
)

// runArbiterPings shows the arbiters that a gateway reaches them, while it has an unreachable member or the controller has a deficit.
// It pings all that it reaches, since a candidate may have links to any of them (bug 740). It returns once ctx is canceled.
func (c *Client) runArbiterPings(ctx context.Context, hasUnreachableMember *atomic.Bool) {
	relaying := c.endpoint.WithRelays(clustermap.ListRelays(c.watcher))
	isReachable := func(peer rpc.Peer) bool { return relaying.GetHealth(peer).IsReachable() }
	for ; ctx.Err() == nil; c.runtime.Sleep(controllerrpc.HeartbeatInterval) {
		current := c.watcher.GetMap()
		if current == nil || current.ControllerDeficit == 0 && !hasUnreachableMember.Load() {
			continue
		}
		arbiters := controllerrpc.SelectArbiters(current, isReachable)
		for _, node := range slices.DeleteFunc(arbiters, func(node clustermap.Node) bool { return !isReachable(node.GetPeer()) }) {
			controllerrpc.Ping.Send(relaying, node.GetPeer(), c.options.AttemptTimeout, &rpc.Empty{}, func(*rpc.Empty, error) {})
		}
	}
}
